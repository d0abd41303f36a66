# FI97: An old journal advises a live trade as rejected

State: fixed under protocol 3

**Who found it.** The developer who tried a fix of [FI94](fi94-copy-that-ends-in-an-envelope.md).

**How it showed.** A journal was copied after a run that had lacked its key. The next run sent the instruction, and its file was archived. With the copy put back, and `--out` as it was then, it was advised as "removed before it was sent", which invites sending the trade anew.

**Cause.** Dropped rows whose files had gone were refused before the ledger was asked.

**Fix.** They get a survey of their own. If the ledger has the `TxId`, the results say so, and no rejection is written.

**What stayed open in 0.4.1.** A trade that has settled, and whose notices are pruned, leaves no trace. To write no rejection then would leave a message unanswered with a whole journal too. A request to cancel is still answered as unsent.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. A decision counts only once its turn has run, so no row is dropped and then answered. `a_settled_trade_is_not_advised_as_unsent` in `tests/test_pruned_journals.py` shows it.
