# RE17: in a stall, a restarted validator answered from before its start

State: fixed

**Who found it.** The check from outside, in CI.

**How it showed.** The schedule `abandoned` got a read of height 63 from a validator that had started after 64 had committed, against P6.

**Cause.** [RE2](re2-read-in-a-stall.md)'s fix goes back to the last certified state, bounded only by the request's `min_height`.

**Fix.** The height from which the validator answers bounds it too.

**Test.** `no_stall_makes_a_validator_answer_from_before_its_start`.
