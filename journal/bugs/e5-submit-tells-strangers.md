# E5: a stranger could read parts of a closed ledger's registry by submitting unsigned envelopes

State: fixed

**How it showed.** With `readers = "parties"`, envelopes with a signature of zeros were told whether a key was known, whether its party was suspended, and what it had used of its quota. An unsigned copy of a settled
envelope got its result. We also found that the refusal of a forged pass told whether its key was on the ledger.

**Cause.** The cheap checks came before those of signatures.

**Fix.** A closed validator checks the signatures of a submission without a good pass before anything else, and any validator checks a pass's signature before it looks up the key.

**Test.** `a_closed_ledger_tells_a_stranger_nothing_of_its_keys_or_its_envelopes`, which failed before.

**Cost.** On a closed validator, an envelope without a pass has its signatures checked twice, the first time at its address's expense.

**Review.** The test fails without the first check. A member's key and an unknown one got the same answer, word for word, beside a stranger's true signature in either place, with a past expiry and for another network;
as a lead and as a standby; and with no pass, a stranger's, an expired one and another network's.
