# Prometheus alert rules for one council, whose members are scraped as the job
# "bulwark". A member may be Byzantine, so alerts about the whole council use the median.
# Only the count of ready members takes each member's word; BulwarkNoProgress does not.
groups:
  - name: bulwark-council
    rules:
      - record: bulwark:quorum_size
        expr: quantile(0.5, last_over_time(bulwark_quorum_size{job="bulwark"}[1h]))

      - record: bulwark:ready_members
        expr: sum(bulwark_ready{job="bulwark"} == bool 1) or vector(0)

      # The clock cannot date a block of a log that is ahead, so the time without a new block counts too.
      - record: bulwark:min_block_age_seconds
        expr: |
          (
            timestamp(bulwark_block_time_seconds{job="bulwark"}) - timestamp(bulwark_block_time_seconds{job="bulwark"} offset 1m) > 15
              and bulwark_block_time_seconds{job="bulwark"} == bulwark_block_time_seconds{job="bulwark"} offset 1m
          ) or timestamp(bulwark_block_time_seconds{job="bulwark"}) - bulwark_block_time_seconds{job="bulwark"}

      # A quorum can commit although some of its members lack a link or cannot be scraped. So this is not negative
      # while a member is ready and more members have a recent block than can be faulty.
      - record: bulwark:spare_members
        expr: |
          (
            clamp_min((bulwark:ready_members > 0) - bulwark:quorum_size, 0)
              and count(bulwark:min_block_age_seconds <= 15)
                > quantile(0.5, last_over_time(bulwark_members{job="bulwark"}[1h])) - bulwark:quorum_size
          ) or bulwark:ready_members - bulwark:quorum_size

      - alert: BulwarkQuorumLost
        expr: bulwark:spare_members < 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Fewer than a quorum of members are ready, so nothing is approved.
          runbook: docs/runbooks.md#lost-quorum

      - alert: BulwarkNoProgress
        expr: |
          quantile(0.5, bulwark:min_block_age_seconds) > 15
            or absent(bulwark_block_time_seconds{job="bulwark"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The council commits no blocks, or no member can be scraped.
          runbook: docs/runbooks.md#lost-quorum

      - alert: BulwarkQuorumAtRisk
        expr: bulwark:spare_members == 0 or (bulwark:spare_members > 0) < quantile(0.5, bulwark_members{job="bulwark"}) / 6
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} more members can stop before the council halts.
          runbook: docs/runbooks.md#lost-site

      - record: bulwark:log_gaps
        expr: bulwark_log_missing_ranges{job="bulwark"} + bulwark_log_damaged_segments{job="bulwark"}

      - alert: BulwarkLogAtRisk
        expr: sum(bulwark:log_gaps == bool 0) < quantile(0.5, bulwark_quorum_size{job="bulwark"}) and sum(bulwark:log_gaps > 0)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} members have the whole log.
          runbook: docs/runbooks.md#gaps-in-the-log

      - alert: BulwarkMemberConvicted
        expr: quantile(0.5, bulwark_convicted_members{job="bulwark"}) >= 1
        labels: {severity: page}
        annotations:
          summary: The log proves that a current member signed conflicting statements.
          runbook: docs/runbooks.md#convicted-member

      - alert: BulwarkMemberRolledBack
        expr: quantile(0.5, bulwark_rolled_back_members{job="bulwark"}) >= 1
        labels: {severity: page}
        annotations:
          summary: The log proves that a current member is faulty or has lost part of its disk.
          runbook: docs/runbooks.md#rolled-back-member

      # The verification of seven years takes under four days.
      - alert: BulwarkVerificationOverdue
        expr: quantile(0.5, bulwark_unverified_membership_age_seconds{job="bulwark"}) > 5 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The members have not verified their logs within 5 days of a membership change, so keep the disks of removed machines.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkDeletionNotice
        expr: quantile(0.5, bulwark_deletion_notice_end_time_seconds{job="bulwark"}) > 0
        labels: {severity: ticket}
        annotations:
          summary: A notice period is running, after which the members delete the entries that are older than the retention.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkBreakGlassUsed
        expr: quantile(0.5, increase(bulwark_break_glass_total{job="bulwark"}[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: An approval was given without its reviewers.
          runbook: docs/runbooks.md#other-alerts

      # A client may ask only one member, so one member's count is enough.
      - alert: BulwarkInactiveKeyUsed
        expr: sum by (instance) (increase(bulwark_api_inactive_key_attempts_total{job="bulwark", status!="not_started"}[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} has received a valid signature of a revoked, suspended or expired key.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkReviewWaiting
        expr: quantile(0.5, bulwark_oldest_pending_age_seconds{job="bulwark"}) > 900
        labels: {severity: ticket}
        annotations:
          summary: A request has waited for reviewers for more than 15 minutes.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkLeaderUnstable
        expr: quantile(0.5, increase(bulwark_view_changes_total{job="bulwark"}[15m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: The leader changed more than 10 times in 15 minutes.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkSlowDecisions
        expr: quantile(0.5, histogram_quantile(0.99, rate(bulwark_api_response_seconds_bucket{job="bulwark"}[5m])) > 0) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The p99 of the time to a certificate is above 500 ms.
          runbook: docs/runbooks.md#slow-decisions

  - name: bulwark-member
    rules:
      - alert: BulwarkMemberDown
        expr: up{job="bulwark"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} cannot be scraped.
          runbook: docs/runbooks.md#member-is-not-voting

      - alert: BulwarkMemberNotVoting
        expr: |
          bulwark_state{job="bulwark", state="voting"} == 0
            or ignoring(state) (bulwark_ready{job="bulwark"} == 0 and on() bulwark:spare_members >= 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} does not count towards the quorum.
          runbook: docs/runbooks.md#member-is-not-voting

      - alert: BulwarkLinkBroken
        expr: bulwark_live_peers{job="bulwark"} < scalar(count(bulwark_live_peers{job="bulwark"} > 0)) - 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} does not reach every running peer, so fewer members can stop.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkClockStep
        expr: abs(bulwark_clock_step_seconds{job="bulwark"}) > 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The wall clock of {{ $labels.instance }} has stepped away from the council's time.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkDiskFilling
        expr: bulwark_disk_days_until_full{job="bulwark"} < 30 or bulwark_disk_free_bytes{job="bulwark"} < 10 * 2^30
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} has less than 30 days or 10 GiB of disk space.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkLogDamaged
        expr: bulwark_log_damaged_segments{job="bulwark"} > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} has damaged segments that it has not repaired.
          runbook: docs/runbooks.md#gaps-in-the-log

      - alert: BulwarkBackfillStalled
        expr: bulwark_log_missing_entries{job="bulwark"} > 0 and delta(bulwark_log_missing_entries{job="bulwark"}[30m]) >= 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} lacks a part of the log and is not fetching it.
          runbook: docs/runbooks.md#gaps-in-the-log

      - alert: BulwarkStorageTaskFailing
        expr: increase(bulwark_storage_task_failures_total{job="bulwark"}[30m]) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The task {{ $labels.task }} of {{ $labels.instance }} keeps failing.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkArchiveBehind
        expr: bulwark_unarchived_segments{job="bulwark"} > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} has sealed segments that are not in the archive.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkSegmentsUnfetched
        expr: bulwark_log_unfetched_segments{job="bulwark"} > 0 and delta(bulwark_log_unfetched_segments{job="bulwark"}[15m]) >= 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} makes no progress in fetching the segments that it must hold.
          runbook: docs/runbooks.md#other-alerts

      - alert: BulwarkOverloaded
        expr: rate(bulwark_api_refusals_total{job="bulwark", reason="overloaded"}[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Member {{ $labels.instance }} is shedding requests.
          runbook: docs/runbooks.md#other-alerts
