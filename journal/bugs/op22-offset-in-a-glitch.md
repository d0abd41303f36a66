# OP22: `set-clock` during a glitch of the clocks stopped payments afterwards

State: fixed

**Who found it.** The tester of the operator's tools.

**How it showed.** All clocks were fast for 2 s, in which the governors added 200 s. Payments were still refused 30 s after the clocks were right.

**Cause.** While a jump is disbelieved, a change of the offset was dropped. It later counted as a jump itself.

**Fix.** The change is remembered, and followed once it is all that is left of the jump.

**Test.** `an_offset_that_changes_during_a_glitch_is_followed_once_that_is_over`.
