# A new leader waited too long for a withheld block

The simulator's [search](../../stability.md#the-search-of-the-final-code) found it as `costly-blocks-for-some-members`, which replaced a correct leader in 13 of 32 seeds.

**Cause.** A Byzantine leader kept its costly blocks from its successor. Executing the first of them raised that member's own d and T. It asked the Byzantine member
for the next block, and asked another peer only after half of its T, or 380 ms. The other members' T was still 250 ms.

**Fix.** The retry is bounded by half of the T of machines that are not short of CPU, which no block raises. No seed of the 32 fails.

**Cost.** A member that is short of CPU asks further peers for a block sooner, up to f + 1 of them.

**Test.** The strategy, in `TestKnownStrategiesMeetTheirBounds`.
