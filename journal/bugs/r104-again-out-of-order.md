# R104: `submit --again` cancelled an instruction that a later row had sent

State: fixed

**How it showed.** In a review, and then on a devnet. A file had `cancel` and then `deliver` for one trade. The first failed, as there was nothing to cancel. `--again` then cancelled the second, and exited with 0.

**Cause.** A row that is sent again comes after the later rows that have succeeded.

**Fix.** A round leaves out each failed row, with its linked group, if a later row has succeeded for the same trade, obligation or swept account. The journal names those rows.
A folder of ISO 20022 messages had the same kind of fault: a rejected trade that the member had sent anew under another `TxId` would have been doubled. It is refused now.

**Tests.** `test_again_leaves_a_failed_row_that_a_later_one_has_overtaken` and `test_again_does_not_double_a_trade_that_was_sent_anew_after_its_rejection`. Both failed before.

**Cost.** One more pass over the rows. What another file has done meanwhile is not seen.
