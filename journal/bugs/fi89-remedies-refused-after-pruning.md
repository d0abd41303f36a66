# FI89: With pruned notices, remedies are refused although the journal is whole

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** For trades that settle today, the correction of a rejected instruction was refused, and so was a new `TxId` after a used-up number. Release 0.4.0 sends both.

**Cause.** No journal can show that it is whole. An old copy's rejected instruction may have been retried, and have settled unseen.

**The attempt, which was undone.** The unseen time ended at the member's oldest notice, and no longer now. That alone would double a trade whose match is pruned and which has settled since, as it is in no list. So the ends in the notices counted like listed obligations.
Both halves were wrong. The bound trusts an old journal's settlement date, and [doubled a trade](fi113-mended-date-doubles-a-trade.md). The ends [refused sound files](fi111-txid-of-a-settled-trade.md). A doubled trade is worse than this refusal.

**Meanwhile.** Send the correction without a link, or agree on a `CmonId`.

| Option (on paper) | Why not |
|---|---|
| Trust the journal if its rejection is later than the pruning | The trade may have settled under a lost journal, and its file have failed for another reason since |
| Bound the time by the validators' oldest block | That has no proof, and a validator may have gaps. It needs a new read on which f+1 agree |

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. A whole journal needs no notices. `a_rejected_instruction_can_be_corrected` in `tests/test_pruned_journals.py` shows it.
