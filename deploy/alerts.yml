# Prometheus's rules for one cluster. docs/operations/monitoring.md explains them.
groups:
  - name: driftwood
    rules:
      - alert: DriftwoodHasNoLeader
        expr: absent(driftwood_controller_leading == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No controller leads, so no program can be started, woken from the store or failed over.

      - alert: DriftwoodCriticalProblem
        expr: max by (kind, severity) (driftwood_problems{severity="critical"}) > 0
        for: 1m
        annotations:
          summary: "A problem of kind {{ $labels.kind }} has lasted. `driftwood status` says what to do."

      - alert: DriftwoodProblem
        expr: max by (kind, severity) (driftwood_problems{severity="warning"}) > 0
        for: 10m
        annotations:
          summary: "A problem of kind {{ $labels.kind }} has lasted. `driftwood status` says what to do."

      - alert: DriftwoodAnchorsAreNotScraped
        expr: absent(driftwood_anchor_connections)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No anchor is scraped, so no alert about users can fire.

      - alert: DriftwoodNodeIsNotScraped
        expr: up == 0 and on (job, instance) last_over_time(driftwood_healthy[1d])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped, so no alert about its users or its disk can fire."

      - alert: DriftwoodUsersWait
        expr: max(driftwood_anchor_longest_wait_seconds) > 30
        labels: { severity: critical }
        annotations:
          summary: "Users have waited {{ $value | humanizeDuration }} for a program."

      - alert: DriftwoodLongStalls
        expr: histogram_quantile(0.99, sum by (app, le) (rate(driftwood_anchor_stall_seconds_bucket[10m]))) > 2
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Users of {{ $labels.app }} keep stalling for over 2 s."

      - alert: DriftwoodHighDelay
        expr: histogram_quantile(0.99, sum by (app, le) (rate(driftwood_anchor_added_delay_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Events of {{ $labels.app }} are delayed by over 250 ms. Look at `driftwood_load` and at the journal's disks."

      # Executors export the same gauge for themselves.
      - alert: DriftwoodNearsCapacity
        expr: max(avg_over_time(driftwood_load[5m]) and driftwood_controller_leading == 1) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The cluster's load is {{ $value | printf \"%.2f\" }}, and past 1 new turns wait. Add executors."

      - alert: DriftwoodPastCapacity
        expr: max(avg_over_time(driftwood_load[2m]) and driftwood_controller_leading == 1) > 1.2
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "The cluster's load is {{ $value | printf \"%.2f\" }}, so users wait or are refused. Add executors, or limit an app with `driftwood quota set --turns`."

      - alert: DriftwoodResetsConnections
        expr: sum by (app) (rate(driftwood_anchor_resets_total[5m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Connections to {{ $labels.app }} keep being broken off or turned away."

      - alert: DriftwoodDiskIsFilling
        expr: driftwood_disk_free_bytes / driftwood_disk_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk left."
