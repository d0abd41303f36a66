# O44: the check from outside blames a starting validator whose clock is wrong

State: open

**Who found it.** The check itself, in `clocks_put_right` with the seed 528401010.

**How it showed.** It reported "P1 denies a result that it holds" for three answers of `unknown`, 0.1 s after a start with a clock that was 30 s slow. That validator was still replaying, at heights 159 to 204 of 394, and gave all three results 1.3 s later.

**Cause,** by reading. `wire.md` allows that answer for an envelope that was taken before a restart. The check knows a start by health's reason, and health names a wrong clock first.

**Why it is open.** To excuse it would ease a rule of safety, and no such change has been written and checked. The check must see the start by something else, such as the same validator's `catching_up`.

**Test.** None. The check reports it as a violation.
