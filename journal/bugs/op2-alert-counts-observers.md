# OP2: `TallyrunNoValidatorToSpare` counts observers as validators

State: fixed

**Who found it.** The tester of the operator's tools.

**How it showed.** With 4 validators and 3 observers, the alert stayed silent while a validator was down. With one observer it fired while only that observer was down. 3 of 3.

**Cause.** `tallyrun_peers` and `tallyrun_peers_connected` counted all links.

**Fix.** They count validators, which also mends `TallyrunPeerMissing` and the dashboard. The alert no longer works out a quorum for itself: it compares with `tallyrun_peers_needed`, which is right at an observer too.

**Test.** `the_metrics_of_peers_count_validators_and_observers_apart`, and the cases with observers in `deploy/alerts.test.yml`, which `promtool` runs.

**Cost.** The new rule is silent for a node of 0.4.0, which lacks that series.
