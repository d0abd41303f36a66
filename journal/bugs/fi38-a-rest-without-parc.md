# FI38: With `--from-opening`, the last part of a trade is confirmed without `PARC`

State: open

**Who found it.** The developer who mended [FI20](fi20-trades-of-a-snapshot.md).

**How it shows.** Of 1,000 shares, 600 settle before the snapshot of an export and 400 after it. The sese.025 for the 400 looks like that of a whole trade. From an export of the genesis it says `PARC`.

**Cause.** A snapshot has only what remains of an obligation, and not whether a part has settled.

**Fix.** None has been tried. The export would need more than the snapshot has. Without `--from-opening` the command refuses. Export from the genesis or an earlier snapshot, or reconcile with a statement.

**Tests.** In `tests/test_folder_known_issues.py`, expected to fail: `test_the_rest_of_a_trade_that_began_before_the_snapshot_is_confirmed_as_a_rest`.
