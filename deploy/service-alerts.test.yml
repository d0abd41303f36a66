rule_files: [service-alerts.yml]
evaluation_interval: 30s

tests:
  - name: a good day raises nothing
    interval: 30s
    input_series:
      - { series: 'up{job="tallyrun-services"}', values: 1+0x60 }
      - { series: tallyrun_service_healthy, values: 1+0x20 0 0 1+0x38 }
      - { series: tallyrun_settler_members, values: 3+0x60 }
      - { series: tallyrun_settler_warnings_total, values: 2+0x60 }
      - { series: 'tallyrun_party_quota{quota="instructions"}', values: 1000+0x60 }
      - { series: 'tallyrun_party_quota_used{quota="instructions"}', values: 100+2x60 }
      - { series: 'tallyrun_party_quota{quota="assets"}', values: 0+0x60 }
      - { series: 'tallyrun_party_quota_used{quota="assets"}', values: 0+0x60 }
      - { series: tallyrun_party_suspended, values: 0+0x60 }
      - { series: tallyrun_party_oldest_fail_seconds, values: 0+10x60 }
      - { series: tallyrun_party_cover, values: 500+0x60 }
      - { series: tallyrun_party_collateral, values: 1000+0x60 }
      - { series: tallyrun_party_prices_left_seconds, values: 3600-30x60 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS{alertstate='firing'}[30m])", eval_time: 30m, exp_samples: [] }

  - name: each trouble raises its own, and a quota does so long before it is full
    interval: 30s
    input_series:
      - { series: 'up{job="tallyrun-services"}', values: 0+0x20 }
      - { series: tallyrun_service_healthy, values: 0+0x20 }
      - { series: tallyrun_settler_warnings_total, values: 0+1x20 }
      - { series: 'tallyrun_party_quota{quota="instructions"}', values: 1000+0x20 }
      - { series: 'tallyrun_party_quota_used{quota="instructions"}', values: 0+20x20 }
      - { series: 'tallyrun_party_quota{quota="accounts"}', values: 1000+0x20 }
      - { series: 'tallyrun_party_quota_used{quota="accounts"}', values: 850+0x20 }
      - { series: tallyrun_party_suspended, values: 1+0x20 }
      - { series: tallyrun_party_oldest_fail_seconds, values: 600+30x20 }
      - { series: 'tallyrun_party_cover{debtor="a"}', values: 50+0x20 }
      - { series: 'tallyrun_party_collateral{debtor="a"}', values: 1000+0x20 }
      - { series: 'tallyrun_party_cover{debtor="b"}', values: -5+0x20 }
      - { series: 'tallyrun_party_collateral{debtor="b"}', values: 1000+0x20 }
      - { series: tallyrun_party_prices_left_seconds, values: 700-30x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TallyrunServiceDown"}', value: 2 }
          - { labels: '{alertname="TallyrunSettlerLeavesOut"}', value: 1 }
          - { labels: '{alertname="TallyrunQuotaRunsOut"}', value: 2 }
          - { labels: '{alertname="TallyrunPartySuspended"}', value: 1 }
          - { labels: '{alertname="TallyrunFails"}', value: 1 }
          - { labels: '{alertname="TallyrunCoverLow"}', value: 1 }
          - { labels: '{alertname="TallyrunMarginCall"}', value: 1 }
          - { labels: '{alertname="TallyrunPricesExpire"}', value: 1 }
