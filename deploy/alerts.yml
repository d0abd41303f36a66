# Test with `promtool test rules alerts.test.yml`.
groups:
  - name: tallyrun
    rules:
      - alert: TallyrunDown
        expr: up{job="tallyrun"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operate/operating.md#a-validator-is-down

      - alert: TallyrunDiverged
        expr: tallyrun_diverged == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} computed a root other than the certified one"
          runbook: docs/operate/operating.md#a-diverged-root

      - alert: TallyrunStalled
        expr: changes(tallyrun_committed_height[30s]) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Nothing commits at {{ $labels.instance }}"
          runbook: docs/operate/operating.md#a-stalled-network

      - alert: TallyrunInDoubt
        expr: tallyrun_in_doubt == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} waits, because its data folder may be a backup ({{ $labels.reason }})"
          runbook: docs/operate/operating.md#a-validator-in-doubt

      - alert: TallyrunNotCertifying
        expr: >-
          changes(tallyrun_certified_height[30s]) == 0
          and changes(tallyrun_committed_height[30s]) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Blocks commit at {{ $labels.instance }}, but none is certified"
          runbook: docs/operate/operating.md#a-backlog

      - alert: TallyrunDiskFull
        expr: tallyrun_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses submissions because its disk is full"
          runbook: docs/operate/operating.md#a-full-disk

      - alert: TallyrunNoValidatorToSpare
        expr: >-
          tallyrun_peers_connected < tallyrun_peers
          and tallyrun_peers_connected <= tallyrun_peers_needed
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot afford to lose another validator"
          runbook: docs/operate/operating.md#a-stalled-network

      - alert: TallyrunUnhealthy
        expr: tallyrun_healthy == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unhealthy; /v1/health says why"
          runbook: docs/operate/operating.md#health

      - alert: TallyrunPeerMissing
        expr: tallyrun_peers - tallyrun_peers_connected > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no link to {{ $value }} of the validators"
          runbook: docs/operate/operating.md#a-validator-is-down

      - alert: TallyrunBacklog
        expr: max_over_time(tallyrun_backlogged[30s]) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses submissions because execution lags"
          runbook: docs/operate/operating.md#a-backlog

      - alert: TallyrunLinkLosesPackets
        expr: >-
          rate(tallyrun_link_lost_packets_total[5m]) / rate(tallyrun_link_sent_packets_total[5m]) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the packets from {{ $labels.instance }} to validator {{ $labels.peer }} are lost"
          runbook: docs/operate/operating.md#the-links

      - alert: TallyrunUplinkFull
        expr: max_over_time(tallyrun_uplink_backlog_seconds[30s]) > 0.2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses submissions because its uplink is full"
          runbook: docs/operate/operating.md#the-links

      - alert: TallyrunDiskFilling
        expr: predict_linear(tallyrun_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day"
          runbook: docs/operate/operating.md#a-full-disk

      - alert: TallyrunHistoryMissing
        expr: tallyrun_missing_heights > 0 and tallyrun_prunes == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} heights of history; replace no other disk"
          runbook: docs/operate/operating.md#missing-history

      - alert: TallyrunSlowDisk
        expr: histogram_quantile(0.99, rate(tallyrun_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Syncs at {{ $labels.instance }} take {{ $value | humanizeDuration }}"
          runbook: docs/operate/operating.md#slow-results

      - alert: TallyrunViewsTimingOut
        expr: rate(tallyrun_timeouts_total[5m]) / rate(tallyrun_view[5m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the views at {{ $labels.instance }} time out"
          runbook: docs/operate/operating.md#timeouts-skipped-leaders-and-suspects

      - alert: TallyrunSlowLinks
        expr: tallyrun_delay_seconds > 1.25 * tallyrun_max_delay_seconds
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Messages at {{ $labels.instance }} take {{ $value | humanizeDuration }}, which is more than max_delay_ms"
          runbook: docs/operate/operating.md#timeouts-skipped-leaders-and-suspects

      - alert: TallyrunSuspect
        expr: increase(tallyrun_misbehaviours_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} caught a peer at {{ $labels.reason }}; its console says which"
          runbook: docs/operate/operating.md#timeouts-skipped-leaders-and-suspects

      - alert: TallyrunSlowResults
        expr: >-
          sum without (stage) (rate(tallyrun_stage_seconds_sum[5m])
          / (rate(tallyrun_stage_seconds_count[5m]) > 0)) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Results at {{ $labels.instance }} take {{ $value | humanizeDuration }} on average"
          runbook: docs/operate/operating.md#slow-results

      - alert: TallyrunSlowLeader
        expr: >-
          tallyrun_leader_waited_seconds / (tallyrun_leader_views >= 5) > 0.3
          > ignoring (leader) group_left
          2 * quantile without (leader) (0.5, tallyrun_leader_waited_seconds / tallyrun_leader_views)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "At {{ $labels.instance }}, a view of validator {{ $labels.leader }} lasts {{ $value | humanizeDuration }}, over twice the usual"
          runbook: docs/operate/operating.md#slow-leaders

      - alert: TallyrunLinkKeepsBreaking
        expr: increase(tallyrun_link_connections_total[1m]) > 20
        labels: { severity: critical }
        annotations:
          summary: "The link from {{ $labels.instance }} to validator {{ $labels.peer }} is made anew again and again; its key may be running in two places"
          runbook: docs/operate/operating.md#one-key-in-two-places

      - alert: TallyrunClockOff
        expr: tallyrun_clock_offset_seconds < -0.25 or tallyrun_clock_offset_seconds > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is about {{ $value | humanizeDuration }} ahead of the others'"
          runbook: docs/operate/operating.md#a-wrong-clock

      - alert: TallyrunCertificateExpiring
        expr: tallyrun_certificate_expiry_seconds - time() < 14 * 24 * 3600
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/operate/installing.md#renewing-a-certificate-and-following-a-peer-that-has-moved

      - alert: TallyrunUpgradeDue
        expr: tallyrun_upgrade_due == 1
        labels: { severity: warning }
        annotations:
          summary: "A quorum is ready for a protocol version that {{ $labels.instance }} lacks"
          runbook: docs/operate/operating.md#an-upgrade-is-due
