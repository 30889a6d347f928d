# A partitioned member of the first release counted as two faults

- **Found by** a model that tested the operator's tools: `test/cases/operations/first_release_counts_partition_twice`.
- **Symptom.** `status` gave a working council a `fault_margin` of -1, and `put-members` refused to replace the partitioned member.
- **Cause.** That release reports such a member as `voting`. It was omitted as not ready, and [the count of unlisted links](first-release-hides-broken-link.md) also subtracted its link from every other member.
- **Fix.** The count ignores a member that is not ready, unless it has so many live peers that one of them must be ready.
- **Rejected.** Ignoring every member that is not ready. Its links to both ends of a broken link would hide that link.
- **Test.** `TestPartitionCountsOnceWithoutPeerList`.
- **Cost.** If several members of that release are not ready, one with few links can still hide a broken link, as one that does not vote can.
