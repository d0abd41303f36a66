# FI113: A correction doubled a trade that had been mended to an earlier date

State: fixed

**Who found it.** The tester of the fix of [FI89](fi89-remedies-refused-after-pruning.md).

**How it showed.** An old copy of the journal knew an instruction only as rejected. It had since been mended to an earlier date, had settled, and was pruned. Its correction was accepted.

**Cause.** That fix took a trade for visible if its settlement date was after the oldest notice. The date came from the old journal.

**Fix.** That fix is undone, so the unseen time lasts until now. The journal's date is still trusted while it lies ahead, as it was before: [FI115](fi115-mended-date-that-lies-ahead.md).

**Test.** `test_nor_if_it_was_mended_to_an_earlier_date_and_has_settled` in `tests/test_folder_surveys.py`. It fails without the fix.
