# FI83: One instruction from elsewhere gets unrelated files rejected

State: fixed under protocol 3

**Who found it.** The tester of [the rule for lost journals](../folder-rule.md#lost-and-old-journals).

**How it showed.** No journal was lost. After an amendment by hand, a row with a message's id and validity, or a second folder, each new file of that trade date in the next run was refused. Release 0.4.0 sends them.

**Cause.** Those sides look like a lost journal's, and any of them may have been sent in a file's place.

**Fix.** An amendment counts only if it lasts at least as long as a message's would.

**What stayed open in 0.4.1.** The ledger shows the others just as it shows a lost journal's sides. To ignore them would let an original go beside its archived correction. `--again --uncorrected` sends the files.

| Option (on paper) | Why not |
|---|---|
| Doubt only files within two terms of the side | A correction of three terms would stand beside its original |
| Let a file go that was written after the side arrived | A restore gives old files new times |
| Take the journal for whole if it agrees with [the note](../folder-rule.md#the-note) | A restored machine has both old |
| Have a folder mark its sides | The reference is the `TxId`, the other terms must match the counterparty's, and the sides of 0.4.0 have no mark |

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. Nothing is guessed from other sides any more. `test_a_side_from_elsewhere_holds_up_no_file` in `tests/test_lost_journals.py` shows it.
