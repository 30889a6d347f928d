# Timing the stages of a request at its member

## Problem

Waits of 6 to 9 s on real machines could not be attributed. A member had one histogram for a request's whole time, and `bulwark_stage_latency_seconds`,
whose stages overlap and count blocks or inputs. Neither says where one slow request waited, and a histogram hides an outlier among 2,000 requests a second.

## Options

| Option | Result |
|---|---|
| Record each step in the mempool, with the request | Not built. It gives the time in the origin's own queue, but the request path is being replaced, and the API's waits are outside it. |
| Keep five times in the API's ticket, and take the block's arrival from the commit | Chosen. It needs no hook in the replica, and fits any design in which a member gets a block and later commits it. |
| Send the stages to the client in each response | Not built. It adds bytes to every answer, and a client cannot trust them. The log line has the request's ID, by which the two sides can be joined. |
| Log the first slow request of each second | Rejected. After a stall, the first one that is answered says little about the longest wait. The line has the slowest, and the count. |

A request costs five histogram observations, and a message one more reading of the clock. Only a slow request takes a lock.
A submission that is refused before its signature is verified is not logged, because anyone can put any principal's name in it.

`order` includes the wait in the member's own queue. `bulwark_mempool_requests` shows whether that queue is long.
