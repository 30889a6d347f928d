# Faults of `proxy`, `notify`, PAM and the flags

Models that tried 27bbcc9 as users found these. Each had a script that reproduced it with 4 members.

## The proxy's memory

**Problem.** 40 uploads of 32 MiB with an expired certificate took 1.7 GiB: a genuine certificate was enough to have a body read.

| Option | Result |
|---|---|
| Compare the expiry with the local clock | Used and revoked certificates still pass, and a wrong clock refuses valid ones. |
| Redeem before reading | A wrong digest or a broken upload would use the approval up. |
| Spool to disk | It needs a bound too, and a writable disk on the device. |
| A dry run of the redemption, then a semaphore of bytes | Chosen. The same trial peaks at 29 MiB. A request with a body costs one more query of f + 1 members, which I did not time. |

A dry run logs nothing, so auditors would have lost the refused attempts. The three permanent denials are therefore submitted too. JSON and
opaque bodies have separate budgets, since four slow uploads would otherwise block every command. The holder of a valid approval can still
hold one budget for the read timeout. Headers kept only `net/http`'s bound of 1 MiB a connection until the [review](fault-review.md): a limit on connections would have made it
far cheaper to lock everyone out.

## The stall that was counted twice

The guard bounded the council's time by the redemption's time plus the call's duration. A stall of 5 s before the redemption is in both, so an
approval of 9 s was used and refused. The bound cannot be dropped, because a member can hold a certificate back, and the local clock may be a minute
off. When it fails, the guard now asks f + 1 members for their latest header and adds the 3 s by which an honest one may lag. What still fails gets
410, since 403 is documented as unused.

## A client's disconnect

`context.WithoutCancel` is not enough. `httputil.ReverseProxy` falls back to `CloseNotifier` for a context that cannot end, and also aborts when it
cannot write the response, which truncates the upload to a service that answers while it reads.

## Oversized events

Bounding every message is simpler, but takes a fleet's `resources` from receivers that read them today. Skipping a refused event loses it. So the
full message goes first, and a summary follows a refusal that the content may have caused. Not every receiver says 413, so other failures lead to
the summary from the third attempt.

## Suspensions

The client of 27bbcc9 treats an unknown event as a member's lie, and would retry for ever. Members therefore list suspensions only on request. A
notifier whose key is refused still exits 1, as documented, after it has posted that. One whose principal loses the role `auditor` gets fewer events
without a notice of its own; that change needs two administrators, and its proposal is an event.

## A cursor beyond the log

An immediate error would be wrong after a quick restart, when the f + 1 members that answer may lag the cursor. The notifier warns at once, and
fails if the log has not reached the cursor 4 s later.

## Flags and files

`--resources-file` had a list of forbidden characters, which lacked the space. It now has a list of allowed ones, and quotes for the rest. A review by
a model of every flag added since 0ca65fc found two general faults: `pflag` keeps the last of a repeated flag, and an empty value selected the
default. So `--resources-file a --resources-file b` dropped `a`, and `--tls-certificate "" --tls-key ""` served plain HTTP. Each check had been a list of flags
to protect, which new flags missed. `strictflags` lists the exceptions instead.
