# The testers' scripts after the fixes

Earlier testers left 262 scripts that each show one bug on real processes. On `fc88c25e`, beside other load, 241 passed, and 21 ended in their set-up. Nineteen of those are below, and their ports passed on that commit.
The other two passed when repeated: `large_import_times_out_with_fido_key` had met another council on its ports, and the client of `refused_request_is_approved` had sent nothing to the member that the script delays. No script ran without its trigger.

These scripts no longer reach their check, except the first, which does so on a faster machine.

| Scripts | Why | Change |
|---|---|---|
| `proxy_403_uses_fleet` | Its relay was too slow under load. In one run `get` lacked the redeemed resources, which did not recur. | The relay looks up one socket. |
| `deleted_evidence_breaks_list`, `new_member_never_joins_after_deletion`, `raised_retention_still_deletes` | `DefaultLayout` moved to package `segment`. | The import |
| `accepted_votes_expire_in_backlog`, `followers_withhold_batches`, `mutated_messages` | Votes no longer travel in bundles. | The faulty member sends plain votes. |
| `archive_stall_blocks_reads`, `backfill_from_evicted_peers`, `genesis_replay_after_one_refusal` | A segment's f + 1 holders never evict it. | The script waits for the other members. |
| `forged_certificate_redirects_redeem`, `forged_membership_is_stored`, `forged_transition_stops_proxy` | Commands cache the latest membership in the home directory. | The forger and each victim have their own. |
| `lost_disk_trusts_retired_keys` | Members erase retired keys. | The script does not remove them. |

The bugs of these six were fixed before `985428ab`, so each port was also run on older code, where it must fail.

| Script | Change | It fails on |
|---|---|---|
| `votes_minutes_apart_not_logged` | The faulty member negotiates the version of the member protocol. | `263f522` |
| `proof_lost_in_restart` | The same | The parent of its fix, `a646ad76`. It passes on `263f522`, which was not traced. |
| `scan_accuses_members_after_rotation` | A retired key may already be erased. | `263f522` |
| `halted_council_has_no_checkpoint` | Its audit commands get the runbook's `--membership`. | `263f522` |
| `pause_collapses_throughput` | It pauses the members inside a job, where they now verify requests. | `263f522` |
| `lost_object_not_uploaded_again` | Only the two members that evict have the archive, so no holder can upload the object for them. | `263f522` |
