# FI88: After a lost journal, a trade that was sent days ahead is doubled

State: fixed in part

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** An instruction had matched three days before its trade date. It was advised as rejected, and its correction went beside it.

**Cause.** The survey reads from the day before the trade date, and nothing enforced that premise.

**Fix.** A `TradDt` later than tomorrow is refused. Release 0.4.0 sent those.

**What is open.** What that release has sent so early is still missed. To look back 24 days, or to list all obligations, would burden every run, as [the survey](fi85-pruning-overtakes-a-survey.md) does already. Neither was built.

**Test.** `test_no_instruction_goes_before_the_eve_of_its_trade_date` in `tests/test_lost_journals.py`. It fails without the fix. `test_what_the_last_release_sent_days_ahead_is_found` is expected to fail.
