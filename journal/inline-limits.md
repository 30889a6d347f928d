# The limits of the inline path

## Problem

At twice the main job's rate, which is about 12,000 units a second, no request went inline, and the median wait rose from 78 to 213 and 240 ms. Each request waited for its origin's next batch, which came every 124 ms.
A cut also held only 192 inline units. At the main job's rate, a leader that was 30 ms late dropped the rest, and those requests lost 80 ms before they joined a batch.

## Options

| Option | Verdict |
|---|---|
| A larger cut for any origins | Ten Byzantine origins could fill it, and the leader sends five copies of each cut. |
| Keeping the overflow for the next cut | It [also keeps a flood's](block-interval.md#cuts-that-overflow). |
| 32 units of each origin, beyond the 192 | Chosen. 31 origins get 768 units, and ten Byzantine ones 320. |
| One forward for each cut | It adds half an interval to every request. |
| A forward timed to arrive just before the next cut | Not built. A few milliseconds of jitter would cost all its requests a whole interval. |
| 0.2 ms between an origin's forwards for each active origin | Chosen. The leader read 3,700 a second in the main job, as before, and 4,900 at twice the rate. |

## Measurements

One run at twice the rate on 31 machines of 4 cores had a median of 162 ms and no failed call. It alternated between [two ways to choose relays](responsive-relays.md#on-real-machines), and its limit was 600 units a second for each origin of the last cut, or 90,000 copies.
The seconds in which nearly everything went inline had 86 to 123 ms from admission to commit, and those in which nearly nothing did had 183 to 215. The leader used no more CPU time than a follower.

The path closed whenever a short cut had few origins, or a few slow members took cuts directly. So the limit now follows the most origins of the last 250 ms, and falls only above ten copies.
It is 16,000 units a second with 31 origins. At three times the main job's rate, the inline path saturated the leader's consensus goroutine, so that load still uses batches. These last values have not run on separate machines.
