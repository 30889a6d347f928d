# `Wait` asked only a hung member for 5 s of every 30

Found by a model that checked a record of requests under faults.

- **Symptom.** `request --wait --timeout 29s` exited 5 although the approval came after 26.5 s.
- **Cause.** After 25 s the healthy members answered "pending". The call then waited for the hung member to complete an agreement that `Wait` has no use for.
- **Fix.** The first pending answer after 20 s ends the round, and `Wait` polls f + 1 members again. An earlier answer does not, so one member cannot cause a busy loop.
- **Test.** `TestWaitReportsDecisionAfterLongPollDespiteWithholdingMember`.
