# FI84: With pruned notices, an old journal ends or doubles an open trade

State: fixed in part

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A withdrawn request was sent again, and ended its trade. A second correction went beside one that had matched and was archived. A new identical trade was called a duplicate for good.

**Cause.** A withdrawn mark is only in the notices, and the survey kept only obligations whose `TxId`s the folder knew.

**Fix.** Every unknown obligation uses its number up, and puts the corrections of its trade date in doubt. `--again --uncorrected` overrules that.

**What is open.** The withdrawn request, if [the note](../folder-rule.md#the-note) is lost too. An obligation keeps no earlier marks, so the only safe rule would refuse every request for a trade whose notices are pruned, with a whole journal too. Nor does a side that went into a net leave a `TxId`.

**Test.** `no_correction_goes_beside_an_archived_one` and `a_new_twin_skips_the_number_of_an_open_trade` in `tests/test_pruned_journals.py` fail without the fix. `a_withdrawn_request_is_not_repeated` is expected to fail.
