# W13: proofs of expiry waited while epochs ended in quick succession

State: fixed

**Who found it.** A tester of 0.4.1, under pauses and churn.

**How it showed.** With an epoch ending every 1.3 s, 11 to 17 of 48 calls had no verdict ten seconds after an outage.

**Cause.** A proof takes a quorum's statements of the latest epoch. A validator that had given one was asked again only every 4 s, even when the client knew that the statement's epoch had ended.

**Fix.** Such a validator is asked in every pass. That alone failed the test in CI, so one that has given no statement is too, once f+1 others have.

In ten runs on busy cores all verdicts then came within 3 to 7 epochs. With the first rule alone, two runs of six needed more than 8.

**Tests.** `whoever_a_proof_of_expiry_waits_for_is_asked_in_every_pass`. `test_proofs_of_expiry_come_while_epochs_keep_ending` runs real validators. It has a limit on time, so it runs only with `--full-size`.
