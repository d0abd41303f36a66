# W14 to W16: Operators were misled

State: fixed

**Found by** running release 0.4.1 as an operator would.

| | How it showed | Fix | Test |
|---|---|---|---|
| W14 | The manual's container had the policy `on-failure`, and a boot starts only those with `always` | The manual gives `always`, and enables `podman-restart` | `test_in_a_container` runs that unit's command on the stopped container |
| W15 | Asked for Prometheus's text format, `/metrics` answered in OpenMetrics | It answers in OpenMetrics only if that is asked for | `test_the_metrics_are_in_the_format_that_was_asked_for`, with `promtool` |
| W16 | After a thin volume's pool was full, every start failed until the volume was mounted anew, and the message blamed permissions | The remedy goes by the system's error, for the logs, the snapshots and the key's proofs | `tests/test_thin_volume.py`, and `each_way_in_which_a_disk_fails_gets_its_own_remedy` |
