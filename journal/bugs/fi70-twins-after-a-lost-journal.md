# FI70: after a lost journal, identical trades are not compared

State: fixed

**Who found it.** The tester of the later fixes of files, clients and the export.

**How it showed.** The two members cancelled different ones of two identical trades. Neither was refused, and both trades settled.

**Cause.** A new journal looks only for the trade that a request names.

**Fix.** [The rule for lost journals](../folder-rule.md#lost-and-old-journals). Foreign sides count among the twins, so the refusal names the one that the counterparty has given up. That one is then cancelled by hand.

**Test.** `test_identical_trades_are_not_cancelled_crosswise` in `tests/test_lost_journals.py`. It fails without the fix. `tests/test_folder_deliveries.py` follows the advice to its end, and counts the shares that are delivered.
