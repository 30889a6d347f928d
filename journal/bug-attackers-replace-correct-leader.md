# Byzantine members and colluding principals can replace a correct leader

**Open.** The simulator's [search](stability.md#the-search-of-the-final-code) found it 46 times. It breaks P8. [One cause](bug-fetch-waits-for-inflated-timeout.md) is fixed.

| Expected failure in `TestOpenViolations` | Cause |
|---|---|
| `slow-relays-beside-a-costly-flood` | The delays of Byzantine relays add up, although each is within its timeout. |
| `costly-flood-under-two-byzantine-leaders` | The two use up the deadline extension that consecutive leaders share. Their successor inherits the backlog, and gets complaints after 300 ms. |
| `rejoins-during-a-restart` | Rejoins seal one epoch after another while a member of a bare quorum restarts beside a costly flood. The timers keep running. |

The count of 46 is too high. In lines 67 and 77 of `experiments/search-findings.jsonl`, a leader that was replaced during an outage returns through its seal, and is passed over again at once.
The search scores that as a replacement.
