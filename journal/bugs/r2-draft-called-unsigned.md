# R2: the writer of a draft that had settled was told to ask for a new one

State: fixed

**How it showed.** The buyer signed its own copy, and the trade settled. A minute later `tallyrun sign` on the seller's copy said "expired unsigned; ask for a new one".

**Cause.** The command concluded from the local file and the local clock.

**Fix.** It looks the draft up, which needs no signature, and reports the result, the proof of expiry, or that the fate is not known. Before the expiry it
looks for up to a second, and then says only that this copy waits for a signer.

**Tests.** `the_writer_of_a_draft_is_told_what_became_of_the_copy_that_was_finished` and `a_draft_that_has_settled_is_not_said_to_wait_for_a_signer`. Neither passes with the old command line.

**Cost.** Reading an unfinished draft takes a second longer. In the JSON of such a report the envelope has zeros for signatures.

**Review.** By reading: `sign` says expired only with the proof, and an unfinished draft past its expiry is never signed.
