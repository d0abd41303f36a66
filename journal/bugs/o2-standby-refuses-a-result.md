# O2: a standby refused an envelope that it had executed

State: fixed

**How it showed.** Without a quorum, a settled payment got `certified` with `hold=false`, and `no_quorum` with `hold=true`.

**Cause.** A hold checked the load, or timed out, before it looked into the store.

**Fix and cost.** As for [E6](e6-refused-and-ordered.md).

**Test.** `without_a_quorum_new_work_is_refused_and_old_results_are_still_given` now asks as a standby too, and failed there before.

**Review.** The test fails if a standby's refusal is not reviewed. With two of four validators killed, a standby gave a settled envelope's result with no time to hold it, and with time.
Restarted without a quorum it says `catching_up`, as a lead does, which clients take for no word on the envelope.
