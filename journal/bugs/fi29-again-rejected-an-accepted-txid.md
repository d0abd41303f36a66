# FI29: `--again` answered an accepted `TxId` with a rejection

State: fixed

**How it showed.** The tester of the fixes for files found it. A rejected file stayed beside its mended version, which had matched. Each `--again` wrote `Rjctd` for their `TxId`.

**Cause.** Every refusal was answered, and an answer names only the `TxId`.

**Fix.** The retry of a `TxId` that the ledger has accepted gets no answer. The results still have its refusal.

**Tests.** In `tests/test_folder.py`, `test_again_does_not_reject_a_txid_whose_mended_version_was_accepted`.

**Cost.** None.
