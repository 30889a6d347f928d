# Enforcement and notification

## Following a membership change

**Problem.** `exec` refused to run after any membership change until `council update` had run. Storing what `UpdateCouncil`
returns looked like the whole fix. But the client follows any validly signed transition. One member with a leaked quorum of the
device's pinned keys could sign a transition to members of its own, who would then confirm each other and certify anything. The old
refusal had hidden this from `exec`, though not from `council update`.

**Choice.** `ConfirmCouncil` takes one transition at a time, each from f + 1 members of the outgoing membership. The price is that a
device cannot follow once fewer than f + 1 of those remain.

**Wrong guess.** My first version asked through a second client and took care to follow nothing in the query. The test, which runs a
second council with the retired keys, still got its forged approval accepted: every query also opens submission streams, and they
followed the forged transition and moved the endpoints. That client's endpoints are now fixed.

A file that cannot be written gives a warning and not a refusal. Refusing would not make the next call start from a newer pin, and
the age limit still ends the file's use.

## Speed

`BenchmarkEnforcement`, 31 members on loopback, medians of 30. The load average was 30 to 160 on 32 cores, so only ratios within a run
mean anything, and those vary too. The first two rows alternated.

| Version | `exec` / `redeem` | `proxy` / `Client.Redeem` |
|---|---|---|
| Confirm the pin, then redeem | 1.32, 1.57, 1.54 | 1.49, 1.79, 1.67 |
| Both at once | 1.23, 1.40, 1.41 | 1.65, 1.39, 1.54 |
| And verify the approval's QC once, not two or three times | 1.32, 1.37 | 1.39, 1.54 |

The overlap was the worst gap. It should gain more on a WAN, where the confirmation costs a round trip to the eleventh member, or three
for a new process; I did not measure that. The last row is within the noise, and stays because it removed code. What remains is the CPU of
11 calls. Skipping them for a recently confirmed pin would open a window for retired keys, so I did not try it.

In the last version the median call took about 30 ms with `Client.Redeem`, 45 ms through `proxy` and 90 ms with `exec`
(`go test ./test/enforcement -run '^$' -bench . -benchtime 30x`).

A review reached the receiver after 90 to 180 ms at the median and 249 ms at worst in all runs. That is mostly the poll interval, so a long poll was not built.

## The proxy

Checking a request and forwarding its bytes leaves every difference between two parsers open. So the proxy builds a new request from the
values that it checked. Requiring only that the parameters equal the approval's was not enough either: a requester can have any extra
parameter approved that the policy ignores, such as `PERCENT` beside `percent`, or can send `percent` in the query to a service that reads
the body. Hence each route lists its parameters and where they are. Connections to the service are not reused, since `net/http` repeats
a GET that fails on a reused one.

## SSH and sudo

| Option | Why not |
|---|---|
| `ForceCommand` with `exec` | It runs as the user, who must not read the host's key, after their shell's start-up files, and does not cover forwarding. |
| `AuthorizedKeysCommand` | It runs before the client has proved its key, so anyone could use up an approval. |
| The certificate as the password | PAM's responses have 512 bytes, and a certificate of 31 members has about 2,000. |

So the password is the request's ID, and the host fetches the certificate. One script then serves both programs.

## Events

Polling `ListPending` misses a review that starts and ends during an outage, and `Search` trusts one member. `ListEvents` scans a range
forwards. The client fixes the end of the range from a verified header, and each of f + 1 members must reach it. Had the members named
the end, the cursor could advance only to the lowest, and one liar could hold it still.

## Latency of each tool in the second release

`go test ./test/enforcement -run '^$' -bench . -benchtime 30x`, with 31 members on loopback. The machine, with 32 AMD EPYC cores, was
overloaded by other work, so compare the rows with each other. Each range covers two runs.

| Call | Median | Maximum |
|---|---|---|
| `Client.Redeem` | 30 to 31 ms | 54 ms |
| A request through `proxy` | 42 to 46 ms | 128 ms |
| `redeem`, from start to exit | 67 to 70 ms | 110 ms |
| `exec`, with the command `true` | 92 ms | 172 ms |
| `notify`, from a request's submission to the receiver | 116 to 127 ms | 225 ms |

`proxy` and `exec` confirm the membership with 11 members while the council decides, and `exec` must connect to them first.
