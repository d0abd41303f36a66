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
      - { series: tallyrun_peers_needed, values: 2+0x240 }
      - { series: tallyrun_observers_connected, values: 1+0x20 0+0x220 }
      - { series: tallyrun_clock_offset_seconds, values: 0.2+0x240 }
      - { series: tallyrun_certificate_expiry_seconds, values: 2000000+0x240 }
      - { series: tallyrun_link_connections_total, values: 1+0x120 2+0x120 }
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

  - name: a doubt that lasts is told from one that others end at once
    interval: 5s
    input_series:
      - { series: 'tallyrun_in_doubt{instance="a", reason="old"}', values: 1+0x60 }
      - { series: 'tallyrun_in_doubt{instance="b", reason="copy"}', values: 1 0+0x59 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TallyrunInDoubt", instance="a"}', value: 1 }

  - name: of 100 validators, 33 missing leave none to spare and 32 leave one
    interval: 5s
    input_series:
      - { series: 'tallyrun_peers{instance="a"}', values: 99+0x60 }
      - { series: 'tallyrun_peers_connected{instance="a"}', values: 66+0x60 }
      - { series: 'tallyrun_peers{instance="b"}', values: 99+0x60 }
      - { series: 'tallyrun_peers_connected{instance="b"}', values: 67+0x60 }
      - { series: 'tallyrun_peers_needed{instance="a"}', values: 66+0x60 }
      - { series: 'tallyrun_peers_needed{instance="b"}', values: 66+0x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TallyrunNoValidatorToSpare", instance="a"}', value: 1 }

  - name: observers stand in for no validator, and count none of their own
    interval: 5s
    input_series:
      - { series: 'tallyrun_peers{instance="beside-observers"}', values: 3+0x60 }
      - { series: 'tallyrun_peers_connected{instance="beside-observers"}', values: 2+0x60 }
      - { series: 'tallyrun_peers_needed{instance="beside-observers"}', values: 2+0x60 }
      - { series: 'tallyrun_observers_connected{instance="beside-observers"}', values: 3+0x60 }
      - { series: 'tallyrun_peers{instance="observer"}', values: 4+0x60 }
      - { series: 'tallyrun_peers_connected{instance="observer"}', values: 3+0x60 }
      - { series: 'tallyrun_peers_needed{instance="observer"}', values: 3+0x60 }
      - { series: 'tallyrun_observers_connected{instance="observer"}', values: 2+0x60 }
      - { series: 'tallyrun_peers{instance="observer-of-seven"}', values: 7+0x60 }
      - { series: 'tallyrun_peers_connected{instance="observer-of-seven"}', values: 6+0x60 }
      - { series: 'tallyrun_peers_needed{instance="observer-of-seven"}', values: 5+0x60 }
      - { series: 'tallyrun_observers_connected{instance="observer-of-seven"}', values: 0+0x60 }
      - { series: 'tallyrun_peers{instance="alone"}', values: 0+0x60 }
      - { series: 'tallyrun_peers_connected{instance="alone"}', values: 0+0x60 }
      - { series: 'tallyrun_peers_needed{instance="alone"}', values: 0+0x60 }
      - { series: 'tallyrun_observers_connected{instance="alone"}', values: 0+0x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TallyrunNoValidatorToSpare", instance="beside-observers"}', value: 1 }
          - { labels: '{alertname="TallyrunNoValidatorToSpare", instance="observer"}', value: 1 }

  - name: slow links are told from those that only just exceed the setting
    interval: 1m
    input_series:
      - { series: 'tallyrun_delay_seconds{instance="a"}', values: 0.4+0x20 }
      - { series: 'tallyrun_max_delay_seconds{instance="a"}', values: 0.24+0x20 }
      - { series: 'tallyrun_delay_seconds{instance="b"}', values: 0.25+0x20 }
      - { series: 'tallyrun_max_delay_seconds{instance="b"}', values: 0.24+0x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TallyrunSlowLinks", instance="a"}', value: 1 }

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

  - name: missing history raises an alert unless the validator prunes
    interval: 1m
    input_series:
      - { series: 'tallyrun_missing_heights{instance="keeps"}', values: 7+0x40 }
      - { series: 'tallyrun_prunes{instance="keeps"}', values: 0+0x40 }
      - { series: 'tallyrun_missing_heights{instance="prunes"}', values: 7+0x40 }
      - { series: 'tallyrun_prunes{instance="prunes"}', values: 1+0x40 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="TallyrunHistoryMissing", instance="keeps"}', value: 1 }

  - name: a leader is slow only if its views last long, and far longer than the others'
    interval: 1m
    input_series:
      - { series: 'tallyrun_leader_views{instance="far", leader="0"}', values: 100+0x40 }
      - { series: 'tallyrun_leader_waited_seconds{instance="far", leader="0"}', values: 17+0x40 }
      - { series: 'tallyrun_leader_views{instance="far", leader="1"}', values: 100+0x40 }
      - { series: 'tallyrun_leader_waited_seconds{instance="far", leader="1"}', values: 18+0x40 }
      - { series: 'tallyrun_leader_views{instance="far", leader="2"}', values: 100+0x40 }
      - { series: 'tallyrun_leader_waited_seconds{instance="far", leader="2"}', values: 50+0x40 }
      - { series: 'tallyrun_leader_views{instance="near", leader="0"}', values: 100+0x40 }
      - { series: 'tallyrun_leader_waited_seconds{instance="near", leader="0"}', values: 1+0x40 }
      - { series: 'tallyrun_leader_views{instance="near", leader="1"}', values: 100+0x40 }
      - { series: 'tallyrun_leader_waited_seconds{instance="near", leader="1"}', values: 1+0x40 }
      - { series: 'tallyrun_leader_views{instance="near", leader="2"}', values: 100+0x40 }
      - { series: 'tallyrun_leader_waited_seconds{instance="near", leader="2"}', values: 9+0x40 }
    promql_expr_test:
      - expr: count by (alertname, instance, leader) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="TallyrunSlowLeader", instance="far", leader="2"}', value: 1 }

  - name: a doubled key, a clock that is off either way, and an old certificate raise theirs
    interval: 5s
    input_series:
      - { series: 'tallyrun_link_connections_total{instance="a"}', values: 1+20x80 }
      - { series: 'tallyrun_clock_offset_seconds{instance="a"}', values: -0.4+0x80 }
      - { series: 'tallyrun_clock_offset_seconds{instance="b"}', values: 0.9+0x80 }
      - { series: 'tallyrun_certificate_expiry_seconds{instance="a"}', values: 1000000+0x80 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TallyrunLinkKeepsBreaking"}', value: 1 }
          - { labels: '{alertname="TallyrunClockOff"}', value: 2 }
          - { labels: '{alertname="TallyrunCertificateExpiring"}', value: 1 }
