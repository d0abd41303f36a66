# FI84: With pruned notices, an old journal ends or doubles an open trade

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** A withdrawn request was sent again, and ended its trade. A second correction went beside one that had matched and was archived. A new identical trade was called a duplicate for good.

**Cause.** A withdrawn mark is only in the notices, and the survey kept only obligations whose `TxId`s the folder knew.

**Fix.** Every unknown obligation uses its number up, and puts the corrections of its trade date in doubt. `--again --uncorrected` overrules that.

**What stayed open in 0.4.1.** The withdrawn request, if [the note](../folder-rule.md#the-note) is lost too. An obligation keeps no earlier marks, so the only safe rule would refuse every request for a trade whose notices are pruned, with a whole journal too. Nor does a side that went into a net leave a `TxId`.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. The request is in the series. `a_withdrawn_request_is_not_repeated` in `tests/test_pruned_journals.py` shows it.
