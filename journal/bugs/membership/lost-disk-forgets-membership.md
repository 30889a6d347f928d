# A member that loses `data/` falls back to the membership of its set-up

This covers `lost_disk_forgets_membership`, `wiped_member_forgets_peers`, `lost_disk_trusts_retired_keys` and `lost_council_file_crash_loop`.

**Found by** models that tested the runbooks, histories under faults, the documented limits and durability.

**How it showed.** After the runbook "Lost disk", a member trusted the genesis keys again, and never found peers that had moved. With only `data/council.json` damaged and a long log, every start failed on a block in the WAL.

**Cause.** The membership changes were stored only in `data/council.json`. The recovery from the WAL treated a QC of an unknown membership as fatal.

**Fix.** A member adds each change to the `council.json` in its directory, once the block is durable. At its start it copies there what an earlier release stored in `data/`. It loads the longer of the two files, so a council
that loses `data/council.json` everywhere still knows its members. If both files lack the changes, the recovery from the WAL waits for catch-up. An unreadable `data/council.json` counts as damaged.

**Tests.** `TestMembershipChangesOutlastDataDirectory` and `TestWALRecoveryWaitsForLostMembershipChanges`.
