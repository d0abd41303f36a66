# FI88: After a lost journal, a trade that was sent days ahead is doubled

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** An instruction had matched three days before its trade date. It was advised as rejected, and its correction went beside it.

**Cause.** The survey reads from the day before the trade date, and nothing enforced that premise.

**Fix.** A `TradDt` later than tomorrow is refused. Release 0.4.0 sent those.

**What stayed open in 0.4.1.** What that release has sent so early is still missed. To look back 24 days, or to list all obligations, would burden every run, as [the survey](fi85-pruning-overtakes-a-survey.md) does already. Neither was built.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. A folder that joins also lists its obligations, so it finds a trade that 0.4.0 sent early. `test_what_was_sent_days_ahead_is_found_when_a_folder_joins` in `tests/test_folder_surveys.py` shows it.
