# Alerts for a member's export, settler and monitor. The scrape job must be named `tallyrun-services`.
groups:
  - name: tallyrun-services
    rules:
      - alert: TallyrunServiceDown
        expr: up{job="tallyrun-services"} == 0 or tallyrun_service_healthy == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The service at {{ $labels.instance }} is down, or does not keep up with the chain"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunSettlerLeavesOut
        expr: increase(tallyrun_settler_warnings_total[15m]) > 0 or tallyrun_settler_members == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The settler at {{ $labels.instance }} cannot act for some members; its log says why"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunQuotaRunsOut
        expr: >-
          tallyrun_party_quota_used / (tallyrun_party_quota > 0) > 0.8
          or predict_linear(tallyrun_party_quota_used[10m], 1800) > (tallyrun_party_quota > 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.party }} has used four fifths of its quota of {{ $labels.quota }}, or will use it up in half an hour"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunPartySuspended
        expr: tallyrun_party_suspended == 1
        labels: { severity: critical }
        annotations:
          summary: "The governors have suspended {{ $labels.party }}"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunFails
        expr: tallyrun_party_oldest_fail_seconds > 900
        labels: { severity: warning }
        annotations:
          summary: "An obligation of {{ $labels.party }} has been due for {{ $value | humanizeDuration }}"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunCoverLow
        expr: 0 <= tallyrun_party_cover < 0.1 * tallyrun_party_collateral
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Less than a tenth is left of the line that {{ $labels.creditor }} gives {{ $labels.debtor }}"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunMarginCall
        expr: tallyrun_party_cover < 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.debtor }} has a margin call from {{ $labels.creditor }}"
          runbook: docs/operate/services.md#when-an-alert-fires

      - alert: TallyrunPricesExpire
        expr: tallyrun_party_prices_left_seconds < 0.25 * max_over_time(tallyrun_party_prices_left_seconds[1d]) or tallyrun_party_prices_left_seconds <= 0
        labels: { severity: warning }
        annotations:
          summary: "The prices of {{ $labels.creditor }} have expired, or are in the last quarter of their time"
          runbook: docs/operate/services.md#when-an-alert-fires
