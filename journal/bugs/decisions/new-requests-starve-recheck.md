# New requests kept the periodic recheck from returning to older ones

**Found by** a model that tested rules version 4 (`rules/new_requests_starve_recheck`).

**Symptom.** A request had enough reviews after a freeze, and ended as `review_expired`, while another engineer added a partly reviewed fleet every 2 s.

**Cause.** A [pass](reviewed-request-expires-after-freeze.md) ended at the newest pending request, and new ones arrived faster than it advanced. The pass after a governance change had the same defect, and the periodic one waits for it.

**Fix.** Both passes end at the log size of their first step, which the snapshot holds in 16 more bytes.

**Tests.** `TestNewRequestsDoNotProlongAPeriodicPass`, `TestNewRequestsDoNotProlongThePassAfterAChange`.
