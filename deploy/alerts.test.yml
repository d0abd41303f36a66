rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: a healthy validator raises nothing
    interval: 5s
    input_series:
      - { series: 'up{job="tallyrun"}', values: 1+0x240 }
      - { series: tallyrun_healthy, values: 1+0x240 }
      - { series: tallyrun_committed_height, values: 0+25x240 }
      - { series: tallyrun_certified_height, values: 0+25x240 }
      - { series: tallyrun_view, values: 0+25x240 }
      - { series: tallyrun_timeouts_total, values: 3+0x240 }
      - { series: tallyrun_peers, values: 3+0x240 }
      - { series: tallyrun_peers_connected, values: 3+0x240 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }

  - name: a stall is told from a backlog
    interval: 5s
    input_series:
      - { series: 'tallyrun_committed_height{instance="a"}', values: 7+0x60 }
      - { series: 'tallyrun_certified_height{instance="a"}', values: 7+0x60 }
      - { series: 'tallyrun_committed_height{instance="b"}', values: 7+25x60 }
      - { series: 'tallyrun_certified_height{instance="b"}', values: 7+0x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TallyrunStalled", instance="a"}', value: 1 }
          - { labels: '{alertname="TallyrunNotCertifying", instance="b"}', value: 1 }

  - name: of 100 validators, 33 missing leave none to spare and 32 leave one
    interval: 5s
    input_series:
      - { series: 'tallyrun_peers{instance="a"}', values: 99+0x60 }
      - { series: 'tallyrun_peers_connected{instance="a"}', values: 66+0x60 }
      - { series: 'tallyrun_peers{instance="b"}', values: 99+0x60 }
      - { series: 'tallyrun_peers_connected{instance="b"}', values: 67+0x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TallyrunNoValidatorToSpare", instance="a"}', value: 1 }

  - name: one misbehaviour raises an alert with its reason
    interval: 5s
    input_series:
      - { series: 'tallyrun_misbehaviours_total{reason="double_vote"}', values: 0+0x12 1+0x48 }
      - { series: 'tallyrun_misbehaviours_total{reason="malformed"}', values: 0+0x60 }
    promql_expr_test:
      - expr: count by (alertname, reason) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TallyrunSuspect", reason="double_vote"}', value: 1 }
