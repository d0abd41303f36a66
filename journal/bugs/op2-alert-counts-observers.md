# OP2: `TallyrunNoValidatorToSpare` counts observers as validators

State: open

**Who found it.** The tester of the operator's tools. No fix has been tried; what follows is that report.

- **Class:** other broken promise (a false metric and alert).
- **Promise:** `tallyrun_peers` is "Other validators in the network", and `tallyrun_peers_connected` says "whether validators are missing" (operating.md#metrics).
  The critical alert says "cannot afford to lose another peer" (`deploy/alerts.yml:53`).
- **Trigger:** plain use: any observer. Every newcomer and every removed validator is one.
- **Seen:** with 4 validators and 3 observers, the alert's expression (evaluated by the script on `/metrics`, not by Prometheus) stays false while a validator is down (peers 6, connected 5). With one observer it is
  true while only that observer is down (4, 3), which the runbook for leaving brings about. 3 of 3. **Control:** without observers it fires rightly.
- **Cause:** `crates/node/src/api/metrics.rs:125-126` count all links. Health filters them by `is_validator`.
- **Fix:** export the validators that are connected and the quorum, and compare those. **Elsewhere:** `TallyrunPeerMissing` and the dashboard use the same series.

**Test.** [`op2_alert_counts_observers.py`](../../tests/known-bugs/op2_alert_counts_observers.py), which is expected to fail.
