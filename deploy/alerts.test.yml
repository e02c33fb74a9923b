rule_files: [alerts.yml]
tests:
  - name: starts, moves, one failover and a change of leader page nobody
    interval: 30s
    input_series:
      - { series: 'driftwood_controller_leading{instance="a"}', values: 1+0x20 0+0x60 }
      - { series: 'driftwood_controller_leading{instance="b"}', values: 0+0x21 1+0x59 }
      - { series: 'driftwood_load{instance="b"}', values: _x22 0.6+0x10 1.5+0x3 0.6+0x43 }
      - { series: 'driftwood_load{instance="one busy executor"}', values: 0.9+0x80 }
      - { series: 'driftwood_problems{kind="changing",severity="info"}', values: 2+0x80 }
      - { series: 'driftwood_problems{kind="journal",severity="critical"}', values: 0+0x19 1 0+0x60 }
      - { series: 'driftwood_anchor_stall_seconds_bucket{app="chat",le="2"}', values: 0+0x80 }
      - { series: 'driftwood_anchor_stall_seconds_bucket{app="chat",le="5"}', values: 0+0x20 9+0x60 }
      - { series: 'driftwood_anchor_stall_seconds_bucket{app="chat",le="+Inf"}', values: 0+0x20 9+0x60 }
      - { series: 'driftwood_anchor_resets_total{app="chat"}', values: 0+0x20 9+0x60 }
      - { series: driftwood_anchor_connections, values: 1+0x80 }
      - { series: 'driftwood_healthy{instance="a"}', values: 1+0x20 _x4 1+0x55 }
      - { series: 'up{instance="a"}', values: 1+0x20 0+0x3 1+0x55 }
      - { series: 'up{instance="another service"}', values: 0+0x80 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[40m])', eval_time: 40m, exp_samples: [] }

  - name: every alert fires for trouble that lasts
    interval: 30s
    input_series:
      - { series: driftwood_controller_leading, values: 0+0x80 }
      - { series: 'driftwood_problems{kind="journal",severity="critical"}', values: 1+0x80 }
      - { series: 'driftwood_problems{kind="node_down",severity="warning"}', values: 1+0x80 }
      - { series: driftwood_anchor_longest_wait_seconds, values: 0+30x80 }
      - { series: 'driftwood_anchor_stall_seconds_bucket{app="chat",le="5"}', values: 0+1x80 }
      - { series: 'driftwood_anchor_stall_seconds_bucket{app="chat",le="+Inf"}', values: 0+1x80 }
      - { series: 'driftwood_anchor_added_delay_seconds_bucket{app="chat",le="1"}', values: 0+1x80 }
      - { series: 'driftwood_anchor_added_delay_seconds_bucket{app="chat",le="+Inf"}', values: 0+1x80 }
      - { series: 'driftwood_anchor_resets_total{app="chat"}', values: 0+1x80 }
      - { series: driftwood_disk_free_bytes, values: 1+0x80 }
      - { series: driftwood_disk_bytes, values: 10+0x80 }
      - { series: 'driftwood_healthy{instance="a"}', values: 1 stale }
      - { series: 'up{instance="a"}', values: 1 0+0x79 }
    promql_expr_test:
      - expr: count by (severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{severity="critical"}', value: 3 }
          - { labels: '{severity="warning"}', value: 7 }

  - name: a cluster that stays near its capacity is reported, with its load
    interval: 30s
    input_series:
      - { series: 'driftwood_controller_leading{instance="a"}', values: 1+0x80 }
      - { series: 'driftwood_load{instance="a"}', values: 0.9+0x80 }
    alert_rule_test:
      - alertname: DriftwoodNearsCapacity
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The cluster's load is 0.90, and past 1 new turns wait. Add executors.
      - { alertname: DriftwoodPastCapacity, eval_time: 15m, exp_alerts: [] }

  - name: a cluster that stays past its capacity is critical within minutes
    interval: 30s
    input_series:
      - { series: 'driftwood_controller_leading{instance="a"}', values: 1+0x80 }
      - { series: 'driftwood_load{instance="a"}', values: 0.6+0x10 2+0x20 }
    alert_rule_test:
      - alertname: DriftwoodPastCapacity
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The cluster's load is 2.00, so users wait or are refused. Add executors, or limit an app with `driftwood quota set --turns`.
