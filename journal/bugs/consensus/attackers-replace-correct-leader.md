# Byzantine members and colluding principals can replace a correct leader

**Fixed, at last by the [present request path](../../request-path.md).** The simulator's [search](../../stability.md#the-search-of-the-final-code) found it 46 times. It breaks P8. [One cause](fetch-waits-for-inflated-timeout.md) is fixed.
The three scenarios below pass since [the leader defers floods](floods-fill-pipeline-before-timed-requests.md). Their attacks then still used up most of its deadline. The handover for a fence [remains](../../../README.md#known-issues).

| Scenario | Cause |
|---|---|
| `slow-relays-beside-a-costly-flood` | The delays of Byzantine relays add up, although each is within its timeout. |
| `costly-flood-under-two-byzantine-leaders` | The two use up the deadline extension that consecutive leaders share. Their successor inherits the backlog, and gets complaints after 300 ms. |
| `rejoins-during-a-restart` | Rejoins seal one epoch after another while a member of a bare quorum restarts beside a costly flood. The timers keep running. |

**Earlier attempts**, each on 32 seeds:

| Scenario | Change | Failures | Why it was not kept |
|---|---|---|---|
| Two Byzantine leaders | A new leader gets its T / 4 once it proposes, not once it commits. | 12 to 8 | It is no fix. |
| The same | In a busy council, a leader that proposes always has an extension of T / 2. | 8 to 0 | Byzantine leaders with colluders would get it too, which takes the sum for ten of them from 4.3 to 5.3 s. |
| Slow relays | A member drops a suspect relay while busy too. | 1 to 0 | That exemption was among the [rules against view changes in floods](../../stability.md#what-the-machines-showed) on real machines, where its removal has not been run. The known strategies pass without it. |
| Rejoins | Timers restart when a peer votes again. | 1 to 1 | It did not help, and Byzantine members could cause it. |

The count of 46 is too high. In lines 67 and 77 of `experiments/search-findings.jsonl`, a leader that was replaced during an outage returns through its seal, and is passed over again at once.
The search scores that as a replacement.
