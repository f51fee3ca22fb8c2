# Prometheus alert rules. docs/reference/monitoring.md lists the metrics and the scrape configuration.
# Every coordinator exports the fleet's metrics, so those rules aggregate with max.
groups:
  - name: phasegate-nodes
    rules:
      - alert: PhasegateNodeDown
        expr: up{job="phasegate"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: PhasegateNodeNotReady
        expr: phasegate_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready. Its /ready gives the reason."}
      - alert: PhasegateDiskAlmostFull
        expr: disk_free_bytes{job="phasegate"} / disk_total_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has less than 15% of its disk free."}
      - alert: PhasegateStaleWriters
        expr: sum(rate(phasegate_store_stale_writes_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Stale writes are still being refused. `phasegate status` lists the sessions."}
  - name: phasegate-changes
    rules:
      - alert: PhasegateCoordinatorUnavailable
        expr: absent(phasegate_coordinator_available == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The coordinator has no leader. No change can advance or roll back."}
      - alert: PhasegateMemberBlocksChanges
        expr: max(phasegate_fleet_blockers) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A member blocks every advance. Run `phasegate members --unhealthy`."}
      - alert: PhasegateStepIncomplete
        expr: max(phasegate_fleet_committed_epoch - phasegate_fleet_completed_epoch) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A committed step is incomplete. `phasegate status` names the member or shard."}
      - alert: PhasegateChangePaused
        expr: max by (format) (phasegate_change_paused) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The change of {{ $labels.format }} is paused, or halted by conversion failures."}
      - alert: PhasegateChangeWaitsForOldBuild
        expr: max by (format) (phasegate_change_blockers{kind=~"MISSING_CODEC|REMEMBERED_BUILD"}) > 0
        for: 1d
        labels: {severity: info}
        annotations: {summary: "An old build holds the change of {{ $labels.format }}."}
      - alert: PhasegateBackfillStalled
        expr: >-
          max by (format) (phasegate_change_blockers{kind="OLD_RECORDS"}) > 0
          and max by (format) (phasegate_backfill_records_per_second) == 0
          unless max by (format) (phasegate_change_blockers{kind=~"HOLD|PAUSED"})
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The backfill of {{ $labels.format }} converts no records."}
      - alert: PhasegateRecordsQuarantined
        expr: max by (format) (phasegate_backfill_quarantined_records) > 0
        labels: {severity: warning}
        annotations: {summary: "Records failed to convert. Run `phasegate quarantine list {{ $labels.format }}`."}
