# Exports and searches that are whole, or say that they are not

## Problem

Trials of the first release by models found results that were wrong in silence. Two exporters of one file gave three approvals twice
and three not at all. A tile export that lacked a file was called whole. An export that reached only a partitioned member
printed nothing for 90 s. A search by resource missed the reviews, uses and proposals that concern it.

## Decisions

**An export checks its file, and does not only lock it.** A lock stops a second exporter, but not logrotate, an editor or the
first release. The cursor now has the SHA-256 of the output, which a resumed export checks. Before and after each write, the
path must name the open file with the expected size, and a changed modification time causes a new hash. Following a rotation
was rejected: the export cannot know whether the rotated file was kept. The lock is a separate file, because Windows locks are
mandatory and would stop a collector from reading the output.

**A source is stale when its tip is 30 s old and the range reaches beyond it.** An idle council still commits blocks, so the
age is meaningful. It stays a warning, since a halted council must be auditable. My first version read the clock after the
scan, and a replay of 100 million entries then called its own fresh source stale. The age is now taken when the tip is fetched.

**Records are linked in log order, with a fallback to the log.** A review names its request only by ID and index. One lookup
costs a bisection of about 30 frames, so the linker remembers the pending requests and uploads that it has passed, and reads
only what precedes the range. It never searches for something that the council did not find itself: a review of an invented ID,
or a proposal with invented parts, would otherwise cost each auditor a scan of ten minutes or an hour of the log.

**An old CSV export keeps its 17 columns.** Appending wider rows would break its readers, and refusing would stop a feed at an upgrade.

## Retired keys

The reader had three gaps, all found by reading. Each has a test.

| Gap | Fix |
|---|---|
| While the tip was the seal itself, its membership counted as current, so forged entries passed | Only the latest membership, or a seal in `council.json`, needs no further proof |
| A root that is a prefix of today's proves the entries, but not the times and heights by which a range is bisected. Forged times hid the end of a range | The entry just outside each bound is read, and its own time must lie outside |
| Retired keys could sign a valid proof of a fork | `audit verify` counts only the latest membership |

Chaining every probe to the next seal would prove headers too, but can mean reading years. A replay whose range ends under
retired keys says so instead, and a wrong decision is blamed on the council only after that chain has been checked.

## S3

`If-None-Match: *` in the client's `PutObject` options does nothing for a large object: the library drops custom headers from
the request that completes a multipart upload. The archiver therefore makes the three calls itself. Members may still all send
their parts; only one object results. Taking turns by member ID would save that traffic, but a dead member would delay every upload.

A stalled upload was invisible for an hour, because the client has no timeout while it writes a body and the gauge was set only
after a pass. Every connection now fails after 30 s without a byte in either direction, and the gauge is computed when it is read.
