# A manager could not fetch a fleet of which they could revoke only a part

A model that tested decisions found that one resource of another region kept a regional manager from `get`, and so from `revoke`. The read rule was a dry run
of revoking the whole, which also failed once the approval had been revoked.

It now asks the policy alone, for each resource, as it does for devices. The right still ends at the approval's expiry, or a manager could read all past approvals.
Such a manager holds the certificate of the whole fleet, as its devices do.

Test: `TestRevokerReadsApprovalUntilItExpires`.
