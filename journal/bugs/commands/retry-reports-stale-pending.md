# A retry reported a decided request as pending

Found by a model that checked a record of requests under faults.

- **Symptom.** With the nearest member cut off from its peers, `request --id` exited 5 until the partition ended, long after the approval.
- **Cause.** Only `Get` checked that a member had a recent block before it returned a pending entry. The client accepted such an entry for a submission from one member.
- **Fix.** `proveCommitted`, which reads and retries share, makes the check. The client needs f + 1 members for a pending entry whose time is 3 s or more from its clock. It uses the time of the entry, because a faulty member can prove an old entry under a new header.
- **Test.** `TestMemberWithoutRecentBlockAnswersNoRetryWithPending` and `TestOneMemberCannotAnswerRetryWithOldPendingEntry`.
- **Cost.** Such a retry takes one more round trip, as does any pending request of a client whose clock is 3 to 60 s off. A slow clock extends the 3 s for a faulty member by its error. In a halt the retry has an unknown outcome.
