# A device that could not confirm its membership still redeemed approvals

Found by a model that tested the connectors. With three of four members replaced, `exec` used each approval and ran nothing.

**Cause.** The redemption, which needs one reachable member, ran beside the confirmation, which needs f + 1.
The client's confirmation of transitions had already fixed the reported case, but not an approval under the pinned membership at a device that reaches f members.

**Fix.** `Guard.Redeem` confirms first, unless its client has done so within 30 s. The confirmation beside the redemption stays.
Each `exec`, and an idle proxy's first call, pay one more round trip to f + 1 members. A network fault within those 30 s can still cost an approval, and is reported as an unknown outcome.

**Test.** `TestDeviceThatCannotConfirmItsPinLeavesApprovalUnused` in `enforce`. `TestRetiredKeysCertifyNothing` now runs with and without a recent confirmation, because only a device that has one still sends the forger a redemption.
