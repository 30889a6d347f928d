# `council update` stores the first transition that f + 1 addresses report

**Found by** a model that tested the documented limits.

**How it showed.** An adversary with the retired keys answered at two of four addresses, and the honest two 300 ms later. The update stored the forged membership, and `exec` then ran a forged approval.

**Cause.** The query ended at f + 1 equal answers, and cancelled the answers that would have proved the leak.

**Fix.** On a change, `trustroot.Poll` asks every member. It ends when no rival can still reach f + 1, or after 2 s. Two successors with f + 1 each are an error. A rival with fewer is logged and ignored, so one member stops nobody.
`council update` still accepts a stale file, because it is the remedy for one. [What remains](retired-keys-redeem-twice.md) is an adversary who also holds the honest answers back.

**Cost.** A change takes 2 s if f + 1 members are silent.

**Tests.** `TestTwoSupportedSuccessorsAreAnError` and `TestPollDecision`.
