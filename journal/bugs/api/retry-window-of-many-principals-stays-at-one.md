# A gateway's backlog timed out on a slow council

**Found by** a model that tested the request path: with an fsync of 300 ms and a restart of all members, 618 of about 3,000 calls timed out after 30 s, most without being sent again. It also supplied the fix.

**Cause.** The window of retries grows while a retry is not much slower than a lone one. A window of one admits two retries if they are of different principals, so a gateway had no lone retry.
And the prompt answer for a request that was already committed lowered that latency to almost nothing. Each success then shrank the window to one.

**Fix.** Two retries at a member are no queue, and an answer in under half of that latency does not lower it. No call failed in that run, and the longest wait was 26.5 s. The fifth release needs 19.3 s.

**Test.** `TestBacklogOfManyPrincipalsDrainsOnASlowCouncil`.
