# For `promtool test rules`. All is well for ten minutes, and then everything goes wrong.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - series: 'up{job="lattice", instance="a"}'
        values: 1x10 0x20
      - series: 'lattice_ready{job="lattice", instance="a"}'
        values: 1x15 0x15
      - series: 'lattice_finality_lag_seconds{job="lattice", instance="a"}'
        values: 0x10 60+60x20
      - series: 'lattice_slash_factor{job="lattice", instance="a"}'
        values: 2x30
      - series: 'lattice_own_headroom{job="lattice", instance="a"}'
        values: 1.5x10 1.3x20
      - series: 'lattice_own_stake{job="lattice", instance="a"}'
        values: 100x5 99x4 90x20
      - series: 'lattice_own_slashes_total{job="lattice", instance="a"}'
        values: 0x10 1x20
      - series: 'lattice_own_flag{job="lattice", instance="a", flag="absent"}'
        values: 0x10 1x20
      - series: 'lattice_lane_executions_total{job="lattice", instance="a"}'
        values: 0+15x30
      - series: 'lattice_lane_withheld_total{job="lattice", instance="a"}'
        values: 0x10 1+1x20
      - series: 'lattice_lane_fault{job="lattice", instance="a", cause="unreproduced"}'
        values: 0x10 1x20
      - series: 'lattice_lane_misexecuted_total{job="lattice", instance="a"}'
        values: 0x10 1x20
      - series: 'lattice_syncs_total{job="lattice", instance="a"}'
        values: 0+100x30
      - series: 'lattice_sync_seconds_total{job="lattice", instance="a"}'
        values: 0+1x10 60+50x20
      - series: 'lattice_alarms_total{job="lattice", instance="a", kind="no-quorum"}'
        values: 0x10 1x20
      - series: 'lattice_validators{job="lattice", instance="a"}'
        values: 900x30
      - series: 'lattice_quorum{job="lattice", instance="a"}'
        values: 600x30
      - series: 'lattice_flagged_validators{job="lattice", instance="a", flag="absent"}'
        values: 200x10 250x20
      - series: 'lattice_open_disputes{job="lattice", instance="a"}'
        values: 3x10 12x20
      - series: 'lattice_last_turn_seconds{job="lattice", instance="a"}'
        values: 0.1x10 60+60x20
      - series: 'lattice_log_lines_dropped_total{job="lattice", instance="a"}'
        values: 0x10 5+5x20
      - series: 'lattice_forked{job="lattice", instance="a"}'
        values: 0x10 1x20
      - series: 'lattice_waiting_for_history{job="lattice", instance="a"}'
        values: 0x10 1x20
      - series: 'lattice_damage_found_total{job="lattice", instance="a"}'
        values: 0x10 1x20
      - series: 'lattice_send_errors_total{job="lattice", instance="a"}'
        values: 0x10 5+5x20
      - series: 'lattice_peers_detoured{job="lattice", instance="a"}'
        values: 0x10 2x20
    alert_rule_test:
      - {alertname: LatticeForked, eval_time: 10m}
      - alertname: LatticeForked
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: a has seen a rival history}
      - {alertname: LatticeWaitingForHistory, eval_time: 10m}
      - alertname: LatticeWaitingForHistory
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: a waits for a node that holds the history}
      - {alertname: LatticeDamage, eval_time: 10m}
      - alertname: LatticeDamage
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a found damage in its data folder}
      - {alertname: LatticeSendErrors, eval_time: 10m}
      - alertname: LatticeSendErrors
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a cannot send to some validators}
      - {alertname: LatticeDetours, eval_time: 10m}
      - alertname: LatticeDetours
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a reaches some validators only through others}
      - {alertname: LatticeFrozen, eval_time: 10m}
      - alertname: LatticeFrozen
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: The loop of a has stopped}
      - {alertname: LatticeLogDropped, eval_time: 10m}
      - alertname: LatticeLogDropped
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a is dropping log lines}
      - {alertname: LatticeNodeDown, eval_time: 10m}
      - alertname: LatticeNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: a does not answer}
      - {alertname: LatticeCatchingUp, eval_time: 10m}
      - alertname: LatticeCatchingUp
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a is still catching up}
      - {alertname: LatticeFinalityStalled, eval_time: 10m}
      - alertname: LatticeFinalityStalled
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: Nothing is becoming final on a}
      - {alertname: LatticeOutlyingReadings, eval_time: 10m}
      - alertname: LatticeOutlyingReadings
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: The estimates of a are far from the others'}
      - {alertname: LatticeLaneFault, eval_time: 10m}
      - alertname: LatticeLaneFault
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, cause: unreproduced, severity: critical}
            exp_annotations: {summary: "a has a faulty lane: unreproduced"}
      - {alertname: LatticeMisexecution, eval_time: 10m}
      - alertname: LatticeMisexecution
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: "A block gave two results on a: test its hardware"}
      - {alertname: LatticeSlashed, eval_time: 10m}
      - alertname: LatticeSlashed
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: a was slashed in the last hour}
      - {alertname: LatticeFlagged, eval_time: 10m}
      - alertname: LatticeFlagged
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning, flag: absent}
            exp_annotations: {summary: a is flagged absent}
      - {alertname: LatticeWithholding, eval_time: 10m}
      - alertname: LatticeWithholding
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a often cannot run its blocks}
      - {alertname: LatticeSlowDisk, eval_time: 10m}
      - alertname: LatticeSlowDisk
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: Syncs on a take over 100 ms}
      - {alertname: LatticeAlarm, eval_time: 10m}
      - alertname: LatticeAlarm
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, kind: no-quorum, severity: warning}
            exp_annotations: {summary: The ledger raised no-quorum}
      - {alertname: LatticeQuorumAtRisk, eval_time: 10m}
      - alertname: LatticeQuorumAtRisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, severity: warning}
            exp_annotations: {summary: 250 validators are absent}
      - {alertname: LatticeDisputeBacklog, eval_time: 10m}
      - alertname: LatticeDisputeBacklog
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, severity: warning}
            exp_annotations: {summary: 12 disputes are open}

  - name: a full bench, an overload and lost peers each have an alert of their own
    interval: 1m
    input_series:
      - series: 'lattice_alarms_total{job="lattice", instance="a", kind="bench-full"}'
        values: '0x10 1x10'
      - series: 'lattice_alarms_total{job="lattice", instance="a", kind="overloaded"}'
        values: '0x10 1x10'
      - series: 'lattice_alarms_total{job="lattice", instance="a", kind="unchecked"}'
        values: '0x10 1x10'
      - series: 'lattice_validators{job="lattice", instance="a"}'
        values: '900x20'
      - series: 'lattice_quorum{job="lattice", instance="a"}'
        values: '600x20'
      - series: 'lattice_peers_reached{job="lattice", instance="a"}'
        values: '674x10 673x10'
    alert_rule_test:
      - {alertname: LatticeAlarm, eval_time: 15m}
      - {alertname: LatticeBenchFull, eval_time: 10m}
      - alertname: LatticeBenchFull
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, severity: critical}
            exp_annotations:
              summary: More than a third deserve the bench, so some were let off it
      - {alertname: LatticeOverloaded, eval_time: 10m}
      - alertname: LatticeOverloaded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, severity: warning}
            exp_annotations:
              summary: A shard had filled its own places, or a block waited for over 55 s
      - {alertname: LatticeUnchecked, eval_time: 10m}
      - alertname: LatticeUnchecked
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, severity: critical}
            exp_annotations:
              summary: A block was rejected because it had no new answer for five minutes
      - {alertname: LatticeFewPeers, eval_time: 10m}
      - alertname: LatticeFewPeers
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: a cannot reach 226 validators}

  # Both disks have 100 GB free. One loses 6 GB an hour, and the other 60 MB.
  - interval: 1m
    input_series:
      - series: 'lattice_disk_free_bytes{job="lattice", instance="a"}'
        values: 100000000000-100000000x990
      - series: 'lattice_disk_free_bytes{job="lattice", instance="b"}'
        values: 100000000000-1000000x990
      - series: 'lattice_disk_reserve_bytes{job="lattice", instance="a"}'
        values: 5000000000x990
      - series: 'lattice_disk_reserve_bytes{job="lattice", instance="b"}'
        values: 5000000000x990
    alert_rule_test:
      - {alertname: LatticeDiskFilling, eval_time: 1h}
      - alertname: LatticeDiskFilling
        eval_time: 7h
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: warning}
            exp_annotations: {summary: At this rate the disk of a is full within a week}
      - {alertname: LatticeDiskNearlyFull, eval_time: 15h}
      - alertname: LatticeDiskNearlyFull
        eval_time: 16h
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: The disk of a has only 4GB free}

  # Small blocks take a disk's inodes.
  - interval: 1m
    input_series:
      - series: 'lattice_disk_free_inodes{job="lattice", instance="a"}'
        values: 90000x10 9000x10
      - series: 'lattice_disk_reserve_inodes{job="lattice", instance="a"}'
        values: 20000x20
    alert_rule_test:
      - {alertname: LatticeFewInodes, eval_time: 10m}
      - alertname: LatticeFewInodes
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, instance: a, severity: critical}
            exp_annotations: {summary: The disk of a has only 9000 inodes free}

  # Two nodes see the same slow shard.
  - interval: 1m
    input_series:
      - series: 'lattice_shard_open_wait_seconds{job="lattice", instance="a", shard="0"}'
        values: 3x20
      - series: 'lattice_shard_open_wait_seconds{job="lattice", instance="a", shard="7"}'
        values: 3x10 45x10
      - series: 'lattice_shard_open_wait_seconds{job="lattice", instance="b", shard="7"}'
        values: 3x10 45x10
    alert_rule_test:
      - {alertname: LatticeShardSlow, eval_time: 10m}
      - alertname: LatticeShardSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: lattice, severity: warning}
            exp_annotations: {summary: "Shards with a block that has waited for over 30 s: 1"}

  # One node is still fetching its old verdicts, and the other is stuck.
  - interval: 1m
    input_series:
      - series: 'lattice_missing_verdicts{job="lattice", instance="a"}'
        values: 900-10x30
      - series: 'lattice_missing_verdicts{job="lattice", instance="b"}'
        values: 900-10x10 800x20
    alert_rule_test:
      - {alertname: LatticeMissingVerdicts, eval_time: 10m}
      - alertname: LatticeMissingVerdicts
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: lattice, instance: b, severity: warning}
            exp_annotations: {summary: b cannot fetch 800 old verdicts}
