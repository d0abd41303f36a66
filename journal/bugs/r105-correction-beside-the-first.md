# R105: An ISO 20022 correction could become a second trade, and a refusal could skip a trade's number

State: fixed

**How it showed.** Both by reading. A link to an earlier `TxId` replaces that instruction only under the same `CmonId`. With any other it was a mere remark, and both stayed live.
And a message that was refused after its id had been chosen left the count of identical trades one too high, so the next never matched.

**Cause.** The link was looked at only where the ids were equal. The count was raised before the id was used.

**Fix.** A link to a live instruction that it would not replace is refused, unless that one is to be cancelled. The count stays on the first free id.

**Tests.** `test_both_sides_learn_which_term_differs_and_a_correction_matches` and `test_again_does_not_double_a_trade_that_was_sent_anew_after_its_rejection`. Each failed before.

**Cost.** Two live trades of one folder, such as the legs of a repo, cannot be linked even for information.
