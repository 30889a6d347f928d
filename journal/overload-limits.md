# The origins' limits in an overload

**The rules below are not in the product.** They are in [a patch](../experiments/overload-limits.patch), for [this reason](#why-it-was-left).

## Problem

The [limits](../docs/protocol.md#floods-and-overload) should keep 400 ms of work in the batches and 800 ms in a pool. In simulated overloads, an admitted request waited 1 to 2.5 s, and an urgent one up to 2.4 s.
A trace of one origin at each commit showed two causes.

1. **The limit flapped.** It needed a queue that had been blocked for 400 ms without a break, and every large commit made room for the queue. So it ended after a second, the pool grew from 500 to 2,000 units, and it began again.
2. **The estimate of the capacity was two to five times too high.** A member with a deep pipeline commits nothing for 500 ms, and then 2,000 units within 50 ms. The estimate took the highest rate of any 200 ms.

Besides, a member verified each request's signature, and passed it to the consensus goroutine, before it refused it.

## Options

Seven simulated members got 50 urgent requests a second in an overload of 4 s. "Gateways" offers 15,000 a second to hosts that are five times slower than usual, and "light" 10,000 from a thousand clients to members with 4 cores that are eight times slower.
Each cell has two seeds, and one seed's figures vary by about a third between similar rules. The client was that of `c0ac8b2a`.

| Rules | Gateways: certificates a second | Median wait of an admitted call, ms | Longest urgent wait, ms | Light: certificates a second | Median wait | Longest urgent wait | Failed calls of the next 3 s, of 1,500 |
|---|---|---|---|---|---|---|---|
| Before | 3,339, 3,305 | 1,265, 1,309 | 2,387, 2,268 | 2,471, 2,051 | 1,035, 1,192 | 1,394, 2,062 | 114, 26 |
| Each refusal extends the limit, and the rate is measured over the pool's wait | 3,381, 3,430 | 785, 810 | 1,782, 1,783 | 2,963, 3,045 | 607, 612 | 1,127, 1,086 | 24, 1 |
| Also refusals before the verification | 3,489, 3,503 | 591, 716 | 1,481, 1,110 | 3,395, 3,555 | 684, 592 | 1,491, 1,001 | 21, 1 |
| Instead, a blocked queue extends the limit | 3,543, 3,107 | 723, 964 | 1,684, 1,196 | 2,449, 2,847 | 879, 760 | 1,637, 1,431 | 9, 6 |
| Instead, a refusal extends it only while many principals wait | 3,570, 3,541 | 708, 834 | 1,684, 1,250 | 3,360, 3,448 | 763, 665 | 1,191, 1,247 | 0, 1 |
| Also, the rate is measured over the oldest batch's age | 3,467, 3,547 | 1,030, 1,088 | 1,491, 1,883 | 3,611, 3,598 | 676, 686 | 1,613, 1,094 | 5, 3 |

The third row is the best, and was left by argument, twice. Ten floods could extend its limit for as long as the members were short of CPU, and it refuses honest requests too.
And at the start of a high load the pool's wait is long, so the rate would be measured mostly before that load, and members with spare capacity would refuse it.

The client then got a timeout for its copies, which adds submissions at the start of an overload. And the oldest batch is young just after a burst, so with gateways the last rule above could still overestimate the capacity, and never start the limit.
The patch therefore remembers the longest recent time from a batch to its commit. These runs have that client.

| Rules | Gateways, eight seeds: certificates a second | Commits for which no client waited | Seeds that miss the recovery | Light: certificates a second | Median wait | Longest urgent wait | Failed calls of the next 3 s |
|---|---|---|---|---|---|---|---|
| Before | 2,959 to 3,549 | 1,834 to 5,430 | 1 | 2,008, 1,843 | 1,006, 2,021 | 1,918, 6,070 | 62, 748 |
| The pool's wait, or the oldest batch's age if that is more | 3,342 to 3,716 | 564 to 5,783 | 1 | 2,942, 2,079 | 548, 498 | 1,168, 1,823 | 4, 5 |
| **The longest recent flight** | 3,196 to 3,744 | 725 to 6,780, with a median of 1,340 | 1 | 2,611, 1,898 | 507, 547 | 1,529, 2,064 | 0, 8 |

These also failed:

- **A window of 300 ms** took about 100 ms off the median. But with 31 origins a batch goes only every 124 ms and is in flight for 200, so that window would limit the throughput.
- **A least window of 32 units beside the ten largest principals,** instead of 128. With 31 members that commit only 2,100 a second, it took the median from 1,645 to 738 ms. It also took a fifth off the throughput, and two correct leaders were replaced.

On separate machines, `overload-light` ran once with each member on one core. The later build has the oldest batch's age, and the client's timeout too, so the run does not separate them.

| Build | Certificates a second | Mean wait at a member until the cut, ms | p50; the worst site's p99, from 3 s after the overload | Calls that failed in those 3 s, of 5,926 |
|---|---|---|---|---|
| `c0ac8b2a` | 10,804 | 567 | 139; 311 | 47 |
| The later one | 10,315 | 343 | 80; 257 | 76 |

With that build and those members, the longest of 457 urgent calls in `overload-urgent-light` took 851 ms. The earlier build did not run that.

## Why it was left

Gateways retry until their calls' timeout, which is the 3 s of the recovery bound, so the recovery from five times the capacity is marginal under every rule.
These are twelve seeds of the load of `TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed`, after two further changes of the client, and with [the fix for a flood's end](bugs/consensus/deferral-outlasts-a-flood.md).

| Rules | Mean time of the last slow call, as a fraction of the bound | Seeds above the bound | Mean certificates a second |
|---|---|---|---|
| The product's | 0.72 | None | 3,111 |
| The patch | 0.84 | One, which the test runs | 3,389 |
| The patch, measuring also over the pool's wait | 0.81 | One | 3,432 |

So the patch helps light clients, and slows the gateways' recovery. The likely cause is that shorter waits let a gateway retry for longer. In the seed that fails, the estimate was still several times too high, and one origin held 377 units of the busiest principal.

Its parts were then run separately, with the client of `31019870`. The first two columns are the load of `TestOverloadByLightClients`, in which the API alone takes all cores.

| Rules | Light clients' certificates a second | Failed calls of the next 3 s | Gateways' certificates a second, at the three seeds of the test above |
|---|---|---|---|
| The product's | 49 | 294 of 294 | 3,475, 3,477, 3,151 |
| Refusals before the verification | 49 | 299 of 300 | 3,452, 3,848, 3,373 |
| Also the limit's extension | 49 | 245 of 292 | 3,451, 3,420, 3,206 |
| Also the new estimate, which is the patch | 49 | 246 of 292 | 3,616, 3,693, 3,200 |

All four passed the gateways' test there, so no single part breaks it: it is marginal. But no part changes the light clients' goodput, which is the known issue, so none was taken.
A fix probably needs a limit that starts without any commit, and that gives the consensus its cores before the API reads a request.

## What remains

Even with the patch, urgent requests miss 1.2 s on simulated members that are five to eight times slower than the measured ones. They wait for the full blocks that were cut before the limits began.
If the API alone takes all of a host's cores, as with light clients at 500% on shared simulated hosts, no limit of the pool helps, and the leader can be replaced.

## The attacks on separate machines

These are single runs of `c0ac8b2a` with `--redeem 0.9`, on 31 members and 20 load machines of 4 cores. The members' traces give the time at which each member got each request. Times are in ms.

| Scenario | p50 | Longest wait | Where the longest waits were |
|---|---|---|---|
| `censor-colluders` | 80 | 704 | In the view change |
| `ten-members-lie-light` | 108 | 526 | Not traced |
| `relays-colluders` | 177 | 1,053 | At a flooding member, whose own flood starved it. The first copy came after 850 to 920. Only flooding members complained of the leader. |
| `lie-colluders-light` | 257 | 1,169 | At a liar. The first honest member got the request after 750 to 940. |
| `withhold-slow-colluders-light` | 326 | 1,801 | At a withholding member. The first honest member got the request after 1,050 to 1,480. |

So the earlier waits of 2.5 to 4 s in `relays-colluders`, which were measured on members of 2 cores, did not recur. Once an honest member had a request, it was in a cut within about 300 ms in every slow call that was read.
The rest was the client's wait for its copies, which a false report of an overload had lengthened.

Floods did raise the typical wait beside the liars, from 140 to 257 ms, although a block took only 103. Under 3% of the requests went inline, against 97% in `censor-colluders`.
The limit for that path falls with the number of members that use no relay, and only two thirds of it counted for the load beside floods. That is now the whole limit, up to 6,000 units a second.
`overload-light` was no overload on these machines: all 30,000 requests a second were certified, within 918 ms.

A second sitting had slower hosts, on which three honest members lost 2.1 to 2.6 of their 4 cores. Beside ten ignored members a quorum needs those three, so a typical block took 200 to 230 ms.
`relays-colluders` then had waits of 2.4 s, and `lie-colluders-light`, whose load machines were saturated too, of 4.2 s. The slowest calls of the former were at a flooding or a starved member, and got their first useful copy after 1.1 to 2.0 s.
The profiles of five members are flat: request signatures take 21%, and nothing else over 10%. The floods had about 6,000 entries a second, since the ten busiest principals get at least as much as all others.
Their least share of 3,750 would save about a tenth of a member's work, but would leave the busiest honest principal almost no margin. That was not tried.
