# FI38: With `--from-opening`, the last part of a trade is confirmed without `PARC`

State: fixed

**Who found it.** The developer who mended [FI20](fi20-trades-of-a-snapshot.md).

**How it shows.** Of 1,000 shares, 600 settle before the snapshot of an export and 400 after it. The sese.025 for the 400 looks like that of a whole trade. From an export of the genesis it says `PARC`.

**Cause.** A snapshot has only what remains of an obligation, and not whether a part has settled.

**Fix.** The member's certified notices have what the snapshot lacks, so they are read from the time at which the obligation fell due. The confirmation then equals that from an export of the genesis.
If validators have pruned them, nobody can know, and the message says so.

**Tests.** `test_parts_from_before_the_snapshot_count_in_a_confirmation` in `tests/test_partial_exports.py`, which fails without the fix. `tests/test_folder_pruned.py` has the pruned case.

**Cost.** A run that confirms such an obligation reads the member's notices from then up to the snapshot.
