# Beside ten costly floods, a costlier request had no bound on its wait

**Found** by a model that derived the bounds. The manual stated it as a limit.

**How it showed.** Ten principals flood requests of 53 units, and an eleventh sends one of 79, such as a fleet. In a unit test, the third such request was in none of the next 44 blocks.

**Cause.** The cheaper requests always go first, except at every fourth height, where a hash drew the principal. The request lost each draw with a probability of 10 in 11.

**Options.** A block depends only on its parent and its cut, and the state did not say who had been served.

| Rule | Why it was left |
|---|---|
| The oldest ID | A flood can date its IDs five minutes back. |
| The height selects a position among the waiting principals. | An attacker moves the victim's position by keeping requests out of one cut. |
| A fixed height for each principal, by its hash | A block holds only two of the largest fleets, so three principals with one height need a rule again. |
| The origins take turns, and each serves its oldest batch first. | The bound is over 1,000 blocks. |
| The leader names the principal. | Nobody could check it. |
| **The principal that has gone longest without starting a block** | Chosen |

**Fix.** The state remembers the principals of the first two requests of at least the last 176 blocks. That follows from the log alone. Each snapshot empties it, so the snapshots' format is unchanged, and a restored member has the same history as one that built the blocks.
A principal that has not been served lately gets the next turn. Members' statements have no principal, and come first in every fourth turn.

**Tests.** `TestLargeInputGetsATurnBesideFloods` now allows 44 blocks instead of 160, five times in a row. `TestTurnsFollowFromTheLogAlone` compares a builder, a voter and a restored machine.
