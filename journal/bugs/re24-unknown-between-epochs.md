# RE24: between two epochs, an expired envelope was called unknown

State: fixed

**Who found it.** The check from outside, with `small_budget --churn` and the seed 11.

**How it showed.** Eleven questions about expired envelopes got `unknown` at once, although they had time left and the validator held the whole window.

**Cause.** A validator states an expiry only by a block of the latest epoch. The request waited for a block later than the expiry, which could be the old epoch's last.

**Fix.** It also waits, within its `timeout_ms`, for the latest epoch's first certificate. What a validator may state is unchanged.

**Test.** `a_question_about_an_expired_envelope_waits_for_the_first_block_of_an_epoch`. It fails without the fix.
