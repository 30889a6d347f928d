# The lab

## Real members, wrapped

Byzantine members could have been a fork of the consensus code, a proxy, or filters around the real member. A fork goes stale, and a proxy cannot
see inside TLS or sign. So the lab runs `member.Run` with a filter on each message. A Byzantine member is then honest except for its one fault, which is the
hardest kind to catch. Deep protocol attacks are left to the simulator.

Three choices keep those members from being too easy to detect:

- A censoring leader first recognized a site by who forwarded a request. A hedge through another site would have beaten that. The sending site is
  now a function of the request ID, which the censor computes too.
- A bad leader's accomplices withhold their complaints. Unmodified, they would help to depose it.
- A flooder keeps to one kind of message for a second. A mixture would be penalized for its forged signatures, and the valid replays, which
  turned out to be the expensive part, would never be read.

## Power loss

SIGKILL keeps the page cache, so it tests no fsync. `dm-flakey` and FUSE need privileges. `internal/lab/volatile` keeps unsynced writes in the
process, where SIGKILL does lose them. It does not undo creates and renames; the simulator's disk does. The same test also passed on five VMs
whose disks dropped unsynced blocks.

## Checks that do not disturb the measurement

Verifying each certificate again with `crypto/ed25519` costs 21 x 81 µs, which is 3.4 cores at 2,000/s. The lab instead keeps each distinct vote,
at most 31 a block, and verifies them after the load. Cedar and the logs are checked then too.

The flood's clients first shared a process with the measured ones. The others' p99 during a 20,000/s flood was about 120 ms, with spikes
to 400-570 ms every two seconds. `GODEBUG=gctrace=1` showed a collection at each spike, marking for 130 to 290 ms with about 20,000 blocked
goroutines. Floods now run in a child process.

## Mistakes

- The first 31-member run showed a p50 of 337 ms. The machine was busy with other work; a few minutes later, with site relays, an idle one gave under 80 ms. Figures
  in docs/ come only from an idle machine.
- In a flood run on five machines, each machine rounded its own start time, and two groups started 5 s apart. Its percentiles were discarded.
  `--start-at` must be computed once.
