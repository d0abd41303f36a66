# U3: a glitch of six seconds moved block time by nine minutes

State: fixed

**Who found it.** It was filed as a limit. The tester of suspected losses showed that it pays an obligation eight minutes early.

**Cause.** Since [K5](k5-slow-clocks.md), any jump of up to ten minutes was believed after 3 s, or at once after a restart or a step back.

**Fix.** A jump must last 3 s, and as much longer as it exceeds 30 s, up to ten minutes. A restart or a step back excuses only 30 s. A true correction and a false jump look alike, as K5 says, so one of them must pay.
A wait ends, and an early payment cannot be taken back.

| Option, on paper | A glitch of 6 s moves block time by | A true correction of 130 s waits |
|---|---|---|
| As it was | 600 s | 3 s |
| Ten minutes for all over 30 s | 30 s | 600 s |
| As long as it is large, if over 30 s | 30 s | 130 s. One of 30 s waits 3 s or 30 s, by a millisecond of rounding |
| **3 s, and the excess over 30 s** | 33 s | 103 s |

**Tests.** `block_time_is_right_although_all_clocks_were_minutes_fast_for_seconds`, `a_jump_of_minutes_is_believed_once_it_has_lasted_nearly_as_long` and the new case of `a_step_back_is_no_evidence_for_a_jump_ahead` fail without the fix.
Four tests demanded that a jump of a minute or more be believed after 3 s, and now make one of at most 30 s: `a_small_jump_is_believed_once_it_has_lasted_three_seconds`, the lab's `a_step_of_the_clock_reaches_a_validator_...`, and the two of `clocks` with a short limit.

**Cost.** After a true correction of a quorum's clocks by over 30 s, payments can be refused with `clock` for about as long, which is beyond P4's 5 s. That is [OP23](op23-correction-of-all-clocks.md).

**What is left.** Machines that boot during the glitch have no other time. A source that climbs by 30 s every 3 s is followed.
