# The main job at full size

## Questions

These were written before the runs. One machine of 32 cores cannot hold 31 members, a thousand requesters and their devices without becoming the limit itself, so each needs a machine for each member.

1. Where does the slowest 1% of `steady-light --redeem 0.9` lose its time, with and without three members on one core each?
2. Which stage ends the capacity, at two and three times that rate?
3. Which stage of a failover makes the longest wait, when the leader's site freezes?
4. Does each change keep its gain on separate machines, in turn with `985428ab`?
5. On 1,000 machines: do separate clients turn the loss of the leader's site, or its return, into a storm?
