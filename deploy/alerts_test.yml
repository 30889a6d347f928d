# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: four members lose one at 5 minutes and a second at 10
    interval: 1m
    input_series:
      - {series: 'bulwark_ready{job="bulwark", instance="0"}', values: 1x15}
      - {series: 'bulwark_ready{job="bulwark", instance="1"}', values: 1x15}
      - {series: 'bulwark_ready{job="bulwark", instance="2"}', values: 1x9 stale}
      - {series: 'bulwark_ready{job="bulwark", instance="3"}', values: 1x4 0x10}
      - {series: 'bulwark_quorum_size{job="bulwark", instance="0"}', values: 3x15}
      - {series: 'bulwark_members{job="bulwark", instance="0"}', values: 4x15}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 0+60x10 600x4}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumAtRisk"}', value: 1}
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumLost"}', value: 1}
          - {labels: '{alertname="BulwarkNoProgress"}', value: 1}

  - name: one member's claims page nobody until a second confirms them at 5 minutes
    interval: 1m
    input_series:
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 0x10}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="1"}', values: 0+60x10}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="2"}', values: 0+60x10}
      - {series: 'bulwark_convicted_members{job="bulwark", instance="0"}', values: 1x10}
      - {series: 'bulwark_convicted_members{job="bulwark", instance="1"}', values: 0x4 1x5}
      - {series: 'bulwark_convicted_members{job="bulwark", instance="2"}', values: 0x10}
      - {series: 'bulwark_rolled_back_members{job="bulwark", instance="0"}', values: 1x10}
      - {series: 'bulwark_rolled_back_members{job="bulwark", instance="1"}', values: 0x4 1x5}
      - {series: 'bulwark_rolled_back_members{job="bulwark", instance="2"}', values: 0x10}
      - {series: 'bulwark_break_glass_total{job="bulwark", instance="0"}', values: 0+1x10}
      - {series: 'bulwark_break_glass_total{job="bulwark", instance="1"}', values: 0x4 1x5}
      - {series: 'bulwark_break_glass_total{job="bulwark", instance="2"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="BulwarkMemberConvicted"}', value: 1}
          - {labels: '{alertname="BulwarkMemberRolledBack"}', value: 1}
          - {labels: '{alertname="BulwarkBreakGlassUsed"}', value: 1}

  - name: a review waits for 20 minutes, and one member exaggerates its age throughout
    interval: 1m
    input_series:
      - {series: 'bulwark_oldest_pending_age_seconds{job="bulwark", instance="0"}', values: 9000x25}
      - {series: 'bulwark_oldest_pending_age_seconds{job="bulwark", instance="1"}', values: 0+60x20 0x4}
      - {series: 'bulwark_oldest_pending_age_seconds{job="bulwark", instance="2"}', values: 0+60x20 0x4}
    promql_expr_test:
      - expr: &waiting count(ALERTS{alertstate="firing", alertname="BulwarkReviewWaiting"})
        eval_time: 14m
        exp_samples: []
      - expr: *waiting
        eval_time: 17m
        exp_samples:
          - {labels: '{}', value: 1}
      - expr: *waiting
        eval_time: 22m
        exp_samples: []

  - name: an upload stalls, and another takes ten minutes
    interval: 1m
    input_series:
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 0+60x70}
      - {series: 'bulwark_unarchived_segments{job="bulwark", instance="0"}', values: 1x9 0x60}
      - {series: 'bulwark_unarchived_segments{job="bulwark", instance="1"}', values: 1x70}
    promql_expr_test:
      - expr: ALERTS{alertname="BulwarkArchiveBehind", alertstate="firing"}
        eval_time: 65m
        exp_samples:
          - {labels: 'ALERTS{alertname="BulwarkArchiveBehind", alertstate="firing", instance="1", job="bulwark", severity="ticket"}', value: 1}

  - name: one download of assigned segments stalls, and another advances
    interval: 1m
    input_series:
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 0+60x70}
      - {series: 'bulwark_log_unfetched_segments{job="bulwark", instance="0"}', values: 900-4x70}
      - {series: 'bulwark_log_unfetched_segments{job="bulwark", instance="1"}', values: 900x70}
    promql_expr_test:
      - expr: ALERTS{alertname="BulwarkSegmentsUnfetched", alertstate="firing"}
        eval_time: 65m
        exp_samples:
          - {labels: 'ALERTS{alertname="BulwarkSegmentsUnfetched", alertstate="firing", instance="1", job="bulwark", severity="ticket"}', value: 1}

  - name: one member claims an overdue verification, and after 10 minutes all report it
    interval: 1m
    input_series:
      - {series: 'bulwark_unverified_membership_age_seconds{job="bulwark", instance="0"}', values: 9000000x75}
      - {series: 'bulwark_unverified_membership_age_seconds{job="bulwark", instance="1"}', values: 431400+60x75}
      - {series: 'bulwark_unverified_membership_age_seconds{job="bulwark", instance="2"}', values: 431400+60x75}
    promql_expr_test:
      - expr: &overdue count by (alertname) (ALERTS{alertname="BulwarkVerificationOverdue", alertstate="firing"})
        eval_time: 65m
        exp_samples: []
      - expr: *overdue
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="BulwarkVerificationOverdue"}', value: 1}

  - name: no member can be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="bulwark", instance="0"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="BulwarkNoProgress"}', value: 1}
          - {labels: '{alertname="BulwarkMemberDown"}', value: 1}

  - name: a voting member is not ready, and at 15 minutes another's disk stalls and halts the council
    interval: 1m
    input_series:
      - {series: 'bulwark_state{job="bulwark", instance="0", state="voting"}', values: 1x30}
      - {series: 'bulwark_state{job="bulwark", instance="1", state="voting"}', values: 1x30}
      - {series: 'bulwark_state{job="bulwark", instance="2", state="voting"}', values: 1x14 0x15}
      - {series: 'bulwark_state{job="bulwark", instance="3", state="voting"}', values: 1x30}
      - {series: 'bulwark_ready{job="bulwark", instance="0"}', values: 1x14 0x15}
      - {series: 'bulwark_ready{job="bulwark", instance="1"}', values: 1x14 0x15}
      - {series: 'bulwark_ready{job="bulwark", instance="2"}', values: 1x14 0x15}
      - {series: 'bulwark_ready{job="bulwark", instance="3"}', values: 0x30}
      - {series: 'bulwark_quorum_size{job="bulwark", instance="0"}', values: 3x30}
    promql_expr_test:
      - expr: &health count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"BulwarkQuorum.*|BulwarkMemberNotVoting"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="BulwarkMemberNotVoting", instance="3"}', value: 1}
      - expr: *health
        eval_time: 28m
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumLost"}', value: 1}
          - {labels: '{alertname="BulwarkMemberNotVoting", instance="2"}', value: 1}

  - name: one member backfills, a second gets a gap at 10 minutes and never fills it, and a third is damaged at 20
    interval: 1m
    input_series:
      - {series: 'bulwark_log_missing_ranges{job="bulwark", instance="0"}', values: 1x60}
      - {series: 'bulwark_log_missing_ranges{job="bulwark", instance="1"}', values: 0x9 1x50}
      - {series: 'bulwark_log_missing_ranges{job="bulwark", instance="2"}', values: 0x60}
      - {series: 'bulwark_log_missing_ranges{job="bulwark", instance="3"}', values: 0x60}
      - {series: 'bulwark_log_damaged_segments{job="bulwark", instance="0"}', values: 0x60}
      - {series: 'bulwark_log_damaged_segments{job="bulwark", instance="1"}', values: 0x60}
      - {series: 'bulwark_log_damaged_segments{job="bulwark", instance="2"}', values: 0x19 1x40}
      - {series: 'bulwark_log_damaged_segments{job="bulwark", instance="3"}', values: 0x60}
      - {series: 'bulwark_log_missing_entries{job="bulwark", instance="0"}', values: 900-10x60}
      - {series: 'bulwark_log_missing_entries{job="bulwark", instance="1"}', values: 0x9 900x50}
      - {series: 'bulwark_quorum_size{job="bulwark", instance="0"}', values: 3x60}
    promql_expr_test:
      - expr: &gaps count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"BulwarkLogAtRisk|BulwarkBackfillStalled"})
        eval_time: 9m
        exp_samples: []
      - expr: *gaps
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="BulwarkLogAtRisk"}', value: 1}
          - {labels: '{alertname="BulwarkBackfillStalled", instance="1"}', value: 1}
    alert_rule_test:
      - alertname: BulwarkLogDamaged
        eval_time: 55m
        exp_alerts:
          - exp_labels: {job: bulwark, instance: "2", severity: ticket}
            exp_annotations:
              summary: Member 2 has damaged segments that it has not repaired.
              runbook: docs/runbooks.md#gaps-in-the-log

  - name: member 3 is stopped, and the link between members 0 and 1 breaks at 15 minutes
    interval: 1m
    input_series:
      - {series: 'bulwark_live_peers{job="bulwark", instance="0"}', values: 2x14 1x15}
      - {series: 'bulwark_live_peers{job="bulwark", instance="1"}', values: 2x14 1x15}
      - {series: 'bulwark_live_peers{job="bulwark", instance="2"}', values: 2x30}
    promql_expr_test:
      - expr: &links count by (instance) (ALERTS{alertname="BulwarkLinkBroken", alertstate="firing"})
        eval_time: 24m
        exp_samples: []
      - expr: *links
        eval_time: 26m
        exp_samples:
          - {labels: '{instance="0"}', value: 1}
          - {labels: '{instance="1"}', value: 1}

  - name: a bare quorum commits beside a broken link, and halts at 10 minutes while one member denies it
    interval: 15s
    input_series:
      - {series: 'bulwark_ready{job="bulwark", instance="0"}', values: 1x60}
      - {series: 'bulwark_ready{job="bulwark", instance="1"}', values: 0x60}
      - {series: 'bulwark_ready{job="bulwark", instance="2"}', values: 0x60}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 0+15x60}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="1"}', values: 0+15x40 600x19}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="2"}', values: 0+15x40 600x19}
      - {series: 'bulwark_quorum_size{job="bulwark", instance="0"}', values: 3x60}
      - {series: 'bulwark_members{job="bulwark", instance="0"}', values: 4x60}
    promql_expr_test: &halt_at_10m
      - expr: &quorum count by (alertname) (ALERTS{alertstate="firing", alertname=~"BulwarkQuorum.*"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumAtRisk"}', value: 1}
      - expr: *quorum
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumLost"}', value: 1}

  - name: two of four members cannot be scraped, and a log that is an hour ahead halts at 10 minutes
    interval: 15s
    input_series:
      - {series: 'bulwark_ready{job="bulwark", instance="0"}', values: 1x40 0x19}
      - {series: 'bulwark_ready{job="bulwark", instance="1"}', values: 1x40 0x19}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 3600+15x40 4200x19}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="1"}', values: 3600+15x40 4200x19}
      - {series: 'bulwark_quorum_size{job="bulwark", instance="0"}', values: 3x60}
      - {series: 'bulwark_members{job="bulwark", instance="0"}', values: 4x60}
    promql_expr_test: *halt_at_10m

  - name: a log that is an hour ahead halts at 10 minutes while one member claims readiness and progress
    interval: 15s
    input_series:
      - {series: 'bulwark_ready{job="bulwark", instance="0"}', values: 1x60}
      - {series: 'bulwark_ready{job="bulwark", instance="1"}', values: 1x40 0x19}
      - {series: 'bulwark_ready{job="bulwark", instance="2"}', values: 1x40 0x19}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="0"}', values: 3600+15x60}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="1"}', values: 3600+15x40 4200x19}
      - {series: 'bulwark_block_time_seconds{job="bulwark", instance="2"}', values: 3600+15x40 4200x19}
      - {series: 'bulwark_quorum_size{job="bulwark", instance="0"}', values: 3x60}
      - {series: 'bulwark_members{job="bulwark", instance="0"}', values: 4x60}
    promql_expr_test:
      - expr: &halt count by (alertname) (ALERTS{alertstate="firing", alertname=~"BulwarkQuorumLost|BulwarkNoProgress"})
        eval_time: 9m
        exp_samples: []
      - expr: *halt
        eval_time: 11m30s
        exp_samples:
          - {labels: '{alertname="BulwarkQuorumLost"}', value: 1}
          - {labels: '{alertname="BulwarkNoProgress"}', value: 1}

  - name: a key is used before its start, and an expired one at 5 minutes
    interval: 1m
    input_series:
      - {series: 'bulwark_api_inactive_key_attempts_total{job="bulwark", instance="0", status="not_started"}', values: 0+1x20}
      - {series: 'bulwark_api_inactive_key_attempts_total{job="bulwark", instance="0", status="expired"}', values: 0x4 1x15}
    promql_expr_test:
      - expr: &inactive_key count by (alertname) (ALERTS{alertstate="firing", alertname="BulwarkInactiveKeyUsed"})
        eval_time: 4m
        exp_samples: []
      - expr: *inactive_key
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="BulwarkInactiveKeyUsed"}', value: 1}
      - expr: *inactive_key
        eval_time: 17m
        exp_samples: []
