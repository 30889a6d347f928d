# Replacing a member and idling with an archive of seven years

**Problem.** Three costs grew with the age of the log. A new member with a retention wrote each old segment, downloaded it again to evict it, and did that for two segments in a pass of 20 s.
An idle member listed 63,000 objects every 20 s, and verified every hash and QC of 10 TB each month. A proof of an evicted entry listed the object and searched its index, with a request for each page.

**Decision.**

| Change | Reason |
|---|---|
| A backfill verifies an expired object once, and stores only its index. | The checks are those of a restoration and of an eviction together. No frame is written, so nothing waits for the archiver. |
| Up to four frames are verified beside the reads and writes. | One goroutine that hashes and waits for an fsync every 256 KiB does not reach the rate. The window is bounded in bytes, so a peer's invalid frames are charged for at most 1 MiB more. |
| A backfill runs at up to 62.5 MB/s, also from the archive. | From peers it had 30 MiB/s. From the archive it had no limit, and could fill the link that carries the votes. |
| An evicted segment keeps the index of its object, not of its own file. | Members store different QCs, so only that index has the object's offsets. Wrong offsets fall back on the object's index, which now takes two requests. |
| The scrub compares the SHA-256 of an object that it has verified. | Equal bytes pass the same checks, so nothing is weaker. |
| `verified-copies` is appended. | It was written whole for each object, which is quadratic in a backfill. |
| A check lists one page. | See below. |

**One guarantee is weaker.** A single deleted or replaced object was noticed within 20 s, and now within 20 s for each 1,000 segments. That delays a repair of the archive and an alert, and nothing else:
the archive [counts as no copy](segment-holders.md), and a read finds the loss at once. Losses in bulk are the likely ones. An emptied bucket and a rule by age hit the oldest object, which every check reads,
and any finding makes that check list everything.
S3 has no digest of a prefix, so a check that lists fewer than all objects misses the loss of another one. Listing all of them costs each member 63 requests in 20 s and, by the profile below, 0.13 cores.
A faster parser would save only the cores. At an estimated 400 bytes an object, 31 members would make 98 listing requests a second, and download 100 TB of listings a month. Members that start at random pages of a shared archive
find a loss after about 40 s on average, and 99% of them within 3 minutes, by calculation. Assigning the pages by the clock would bound that at a minute, but only for a member that knows who else uses its bucket.

**Measured.** The digest cut the scrub from 17 to 1.0 s of a core for each GB. A proof went from about 12 requests a frame to one. With one page, a check of 63,000 objects takes 0.002 cores by a profile. The search for
assigned segments took 0.003, and now follows only a membership change. [The whole member](../docs/storage.md#measured-costs) still misses the target of 0.02 cores. Its largest cost in that profile was the scrub of its own disk.
A new member of four restored segments of 192 MB from the archive at one in 3.0 s, whether it stored them or only their index.

**The scrub of the disk.** In profiles it took 0.025 cores with small segments, over half of that for their snapshots, and 0.008 with real ones. It slept after every frame, and now after each MiB.
In three alternating pairs of runs with real segments, an idle member took 0.035, 0.023 and 0.018 cores before, and 0.008, 0.023 and 0.011 after. The machine was busy and the benchmark subtracts two measurements, so the size of the gain is uncertain.
Two earlier runs were discarded when the load average reached 160: 0.029 before, and a negative figure after. A slower scrub would meet the target in every column, but would find damage later, and was not taken.

**The p99 during a replacement.** One early run had risen from 40 to 59 ms. That did not recur in [two runs on a quiet host](../docs/catch-up.md#measurements), without any change to the backfill.
That run's host had been busy, and the script had left 626 MB of uploads to be written back during the measurement. It now syncs first. Which of the two caused the rise was not isolated.

**Not built.**

| Option | Why not |
|---|---|
| Only f + 1 members scrub an object. | A member cannot know that the others use its bucket, or any. A third of the full verification would still have taken 0.02 cores, by estimate, and the digest takes less. The traffic stays, and `scrub_days` sets it. |
| A new member fetches certified indexes, and only the segments that it holds. | It would download 39% of the log in a council of 31. But an index has offsets, which differ between members, so no quorum can certify it in its present form. The member would also call entries available whose objects it has never read. |
