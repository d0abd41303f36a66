# FI111: A new folder could not reuse the `TxId` of a settled trade

State: fixed

**Who found it.** The tester of the fix of [FI89](fi89-remedies-refused-after-pruning.md).

**How it showed.** No journal was lost. An earlier folder's trade of another trade date had settled, and its match was pruned. A new instruction with its `TxId` was rejected for good, and so was a request to cancel one. A correction of that trade date needed `--again --uncorrected`.

**Cause.** That fix made a foreign side of each end in the notices. Such a one has no terms, and so counted for every trade date.

**Fix.** That fix is undone.

**Test.** `test_a_new_folder_may_reuse_the_txid_of_a_trade_whose_match_is_pruned` in `tests/test_folder_surveys.py`. It fails without the fix.
