# docs/monitoring.md says what to do about each alert.
groups:
  - name: lattice-validator
    rules:
      - alert: LatticeNodeDown
        expr: up{job="lattice"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: LatticeFrozen
        expr: lattice_last_turn_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "The loop of {{ $labels.instance }} has stopped"

      - alert: LatticeLogDropped
        expr: increase(lattice_log_lines_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is dropping log lines"

      - alert: LatticeForked
        expr: lattice_forked == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen a rival history"

      - alert: LatticeWaitingForHistory
        expr: lattice_waiting_for_history == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for a node that holds the history"

      - alert: LatticeDamage
        expr: increase(lattice_damage_found_total[1h]) > 0 or lattice_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage in its data folder"

      - alert: LatticeMissingVerdicts
        expr: lattice_missing_verdicts > 0 and delta(lattice_missing_verdicts[5m]) >= 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch {{ $value }} old verdicts"

      - alert: LatticeSendErrors
        expr: increase(lattice_send_errors_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot send to some validators"

      - alert: LatticeDetours
        expr: lattice_peers_detoured > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches some validators only through others"

      - alert: LatticeFewPeers
        expr: >-
          lattice_validators - 1 - lattice_peers_reached
          > 0.75 * (lattice_validators - lattice_quorum)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} validators"

      - alert: LatticeCatchingUp
        expr: lattice_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still catching up"

      - alert: LatticeFinalityStalled
        expr: lattice_finality_lag_seconds > 30 and lattice_ready == 1
        labels: {severity: critical}
        annotations:
          summary: "Nothing is becoming final on {{ $labels.instance }}"

      - alert: LatticeOutlyingReadings
        expr: lattice_own_headroom < sqrt(lattice_slash_factor)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The estimates of {{ $labels.instance }} are far from the others'"

      - alert: LatticeSlashed
        expr: lattice_own_slashes_total > min_over_time(lattice_own_slashes_total[1h])
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} was slashed in the last hour"

      - alert: LatticeFlagged
        expr: lattice_own_flag{flag!="slashed"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is flagged {{ $labels.flag }}"

      - alert: LatticeWithholding
        expr: >-
          increase(lattice_lane_withheld_total[30m])
          > 1 + 0.01 * increase(lattice_lane_executions_total[30m])
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} often cannot run its blocks"

      - alert: LatticeLaneFault
        expr: lattice_lane_fault == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a faulty lane: {{ $labels.cause }}"

      - alert: LatticeMisexecution
        expr: increase(lattice_lane_misexecuted_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A block gave two results on {{ $labels.instance }}: test its hardware"

      - alert: LatticeSlowDisk
        expr: rate(lattice_sync_seconds_total[5m]) / rate(lattice_syncs_total[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take over 100 ms"

      - alert: LatticeDiskNearlyFull
        expr: lattice_disk_free_bytes < lattice_disk_reserve_bytes
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has only {{ $value | humanize }}B free"

      - alert: LatticeFewInodes
        expr: lattice_disk_free_inodes < lattice_disk_reserve_inodes
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has only {{ $value }} inodes free"

      - alert: LatticeDiskFilling
        expr: predict_linear(lattice_disk_free_bytes[6h], 7 * 86400) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within a week"

  # Every node sees the same ledger, so these fire once however many are scraped.
  - name: lattice-network
    rules:
      - alert: LatticeAlarm
        expr: max by (job, kind) (increase(lattice_alarms_total{kind!~"bench-full|overloaded|unchecked"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The ledger raised {{ $labels.kind }}"

      - alert: LatticeBenchFull
        expr: max by (job) (increase(lattice_alarms_total{kind="bench-full"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "More than a third deserve the bench, so some were let off it"

      - alert: LatticeOverloaded
        expr: max by (job) (increase(lattice_alarms_total{kind="overloaded"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A shard had filled its own places, or a block waited for over 55 s"

      - alert: LatticeUnchecked
        expr: max by (job) (increase(lattice_alarms_total{kind="unchecked"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A block was rejected because it had no new answer for five minutes"

      - alert: LatticeQuorumAtRisk
        expr: >-
          max by (job) (
            lattice_flagged_validators{flag="absent"}
            > ignoring (flag) 0.75 * (lattice_validators - lattice_quorum)
          )
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} validators are absent"

      - alert: LatticeDisputeBacklog
        expr: max by (job) (lattice_open_disputes) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disputes are open"

      - alert: LatticeShardSlow
        expr: count by (job) (max by (job, shard) (lattice_shard_open_wait_seconds) > 30)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shards with a block that has waited for over 30 s: {{ $value }}"
