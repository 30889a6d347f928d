# Updating a mirror of seven years

**Problem.** Each run of `audit mirror` first verified every stored file, because [the manifest's digests prove nothing](mirror.md). That is 33 core-hours at 66 billion entries.
It also verified `active` twice on one core, and rewrote a manifest with 11 MB of segment digests.

**Decision.** An update checks in full only these segments:

| Segments | Reason |
|---|---|
| Those modified since the last check | An edit, a bad copy and an interrupted update all change the modification time. A `stat` of 63,000 files is cheap. |
| The last, and both neighbours of a gap or of damage | The repair and the new frames link to their headers, which must be verified. |
| In turn, the share that completes a round in 30 days, and at least a million entries | A fault of the disk changes no time. |
| Those that an earlier check found damaged | The check sets their modification time, so it needs no list. |

The turn is in a file of its own, so `mirror.json` keeps version 2 and earlier releases still read it. Without that file everything is checked, which is what a mirror of an earlier release gets once.
No reader trusts any of this: each verifies what it reads.

**Rejected.** A budget in seconds would have made the result of an update depend on the machine's load. Checksums alone are 30 times faster, but an edit with a valid checksum
would never be repaired. Copying before the check no longer matters once the check is bounded, and would have needed a second path for a mirror whose end is damaged.

**Cost.** A turn was first a million entries whatever the size, with which hourly updates took years to go once through a log of seven. It now grows with the mirror and with the time since the last check.
By calculation from the 33 core-hours, that is 3 core-minutes for an hourly update of seven years. It counts at most a day, so that a job with a timeout cannot fall behind for good.
Once in 4 million entries an update also applies them to compute a snapshot.
