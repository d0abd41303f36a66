# W13: proofs of expiry waited while epochs ended in quick succession

State: fixed

**Who found it.** A tester of 0.4.1, under pauses and churn.

**How it showed.** With an epoch ending every 1.3 s, 11 to 17 of 48 calls had no verdict ten seconds after an outage.

**Cause.** A proof takes a quorum's statements of the latest epoch. A validator that had given one was asked again only every 4 s, even when the client knew that the statement's epoch had ended.

**Fix.** Such a validator is asked in every pass.

**Test.** `test_proofs_of_expiry_come_while_epochs_keep_ending`.
