# `review --deny` made the council approve the request

A model that tested the decisions found it. The approvals of a request had become enough without a new review, because a reviewer was resumed or the threshold fell. One of the approvers then denied it. The denial was logged as `already_reviewed`, and the next entry approved the request, or granted `admin`.

**Cause.** Every repeated review triggered the decision, whatever its verdict. So did a first denial of a proposal, since approvals were counted first.

**Fix.** Under rules version 4 a denial replaces its author's approval, and the decision that follows a denial considers no approvals. Before the switch, `Machine.Check` refuses a denial of a request whose approvals are enough, so every client is covered. A block with one stays valid, for replay.

The [recheck](reviewed-request-expires.md) first ran at the start of a block. The tester's script still failed: the block that ordered the denial began by approving the request. It now runs after the inputs.

The tester's script needs such a request to stay pending, and so races with the recheck. `test/cases/decisions/denial_triggers_approval.py` holds the action back with a freeze, and uses a membership proposal. It also requires `denied`, where the original accepts `pending`.

**Tests.** `TestDenialWithdrawsAnApprovalThatHasBecomeEnough`, `TestDenialNeverAcceptsAProposal`, `TestMemberRefusesADenialThatWouldApproveUnderRules3`.
