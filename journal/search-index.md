# Queries from which no member can hide a match

**Problem.** A search verified every entry in its range, because a member's own index could leave a match out. Seven years took days.

**Decision.** Members build an index of each sealed segment outside consensus, and log its root in a statement. The state keeps a root once a quorum of one membership has stated it.
The auditor takes the roots from a certified snapshot, and checks any single member's answer against them.

| Choice | Reason |
|---|---|
| The root is logged after the seal, and is in no header. | No vote waits for an index, and the logs of earlier releases get one too. |
| Names hash to 32,768 buckets, and a bucket has one digest over its entries. | Any principal can invent names, so their number must not size the index. One digest proves a bucket complete without a Merkle path for each entry. |
| An entry whose subject is unknown, and all governance, is in a bucket that every query reads. | The filters stay in the auditor's program, and may change. The index need only give a superset of their matches. |
| A refusal such as `not_pending` goes with the request of that ID in its segment. | In the common bucket, each late review would cost every query a search for its request. |
| A dense bucket is proved dense, and scanned. | A principal who floods a bucket makes a query as slow as it was before, and no slower. |
| A member can change its statement after ten minutes. | Members that delete at different times state different roots for a moment. The gap bounds a faulty member's entries. |
| A segment that is deleted, or refers to a deleted entry, gets a zero root. | Roots are certified in order, so it would block all later ones. |

The buckets of an entry belong to rules version 5. `TestRootAndBucketsAreFixed` pins a root, since a change in `describe` would otherwise split a council of two releases.
A later rules version can add a bucket only for entries that no earlier one writes, as for [refused results](bugs/audit/refused-result-has-no-subject.md).

**A lost segment** stopped the certification of all later ones. A member now states a zero root for blocks that it has been unable to read for an hour. That takes a quorum too, so a few
members with a gap cost no index. An outage of the archive does not count.

**A principal's report** needs entries of others: the requests that the principal reviewed, their uses, and the ends of leases. All are about the row's resource, so a first pass collects those resources and the second
queries their buckets too. A query for each segment, with only the resources whose rows are open there, would serve busy reviewers and `--limit` as well, but couples two scans. It was not built.

**A Parquet part** is 2^20 indexes, and a segment 2^20 of weight, so no segment lies within one part. A filtered export therefore scans consecutive parts as one range.

**Not done.** The archive has no index files.
The roots take 48 bytes of the state for each segment, 3 MB after seven years, and stay after a deletion. A query makes one request for each segment.

**Measured.** An [indexed search](../docs/audit.md#measurements) costs a fortieth of a scan, against a target of a twentieth, with segments a sixteenth of the real size. At the real size, the index files take 2% of the log.
The first measurement gave a sixteenth with the same code. Its ranges ended within a segment, which is scanned, and its processor time included the members' scrubs.
