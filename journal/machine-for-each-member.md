# Both request paths with a machine for each member

## Questions

One machine of 32 cores is saturated by 31 members, their clients and a flood, so [its runs](request-path.md#against-the-earlier-design) cannot tell a fault of a design from a lack of CPU time.

1. Which of the new request path's failures on one saturated machine remain with a machine for each member, and what limits capacity?
2. Once those are repaired, which design is better overall, in three alternating runs of each scenario?
3. Does the procedure for 1,000 machines work on about 100, and do separate clients turn a failover into a storm?

The smallest cluster for the first two has 31 member machines of 2 cores and one load machine of 4 cores at each site.
