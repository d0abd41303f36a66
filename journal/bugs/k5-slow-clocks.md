# K5 = O8: when slow clocks were put right, every envelope was taken and silently dropped

State: fixed

**How it showed.** All clocks were 130 s slow, and were corrected. For ten minutes blocks kept the old time, so an envelope with a
life of 60 s lay beyond the horizon. Validators took it, and execution dropped it.

**Cause.** Ordering disbelieved the correction for ten minutes, while admission went by the system clock.

**Fix.** A jump of up to ten minutes is believed once it has lasted 3 s. Admission goes by the time that blocks bear, and refuses
with the new code `clock` what they would drop. Health fails meanwhile.

**Tests.** `a_small_jump_is_believed_once_it_has_lasted_three_seconds`, among the consensus transcripts, and
`a_validator_that_doubts_its_clock_takes_only_what_its_blocks_can_hold`, in `crates/node/tests/clocks`. Both failed before the
fix.

**Cost.** A false jump of all clocks by up to ten minutes that lasts over 3 s is now followed. Envelopes are then refused for as
long as it exceeds their life, which is nine minutes at worst. One validator whose clock alone is so wrong loses its turns after 3
s, and not after ten minutes. A true correction by more than ten minutes still stops payments for ten, but with a refusal.

**What failed.** No rule can serve both cases. Clocks that were 130 s slow and are put right look, to every validator, exactly
like right clocks that jump 130 s ahead. P4 wants the first followed within 5 s, and the second never. What softens the dilemma
is the governors' way out of a false jump, in [C3](c3-restarts-in-a-jump.md).

**Review.** Admission had two rules for dates, and the second said `catching_up` also when the validator's own clock was fast. They are now one, `NodeStatus::check_date`, which says `clock` once blocks have kept coming for 5 s. `if_blocks_keep_coming_with_such_dates_then_clocks_are_the_reason` tests that.

**A test that changed.** The lab's `a_step_of_the_clock_reaches_a_validator_...` steps one clock by 60 s and demands a refusal
within 3 s, for which the validator now keeps to its old time. The step lasts 6 s, so that the same demands hold for as long after
it is followed.
