# O44: the check from outside blames a starting validator whose clock is wrong

State: fixed

**Who found it.** The check itself, in `clocks_put_right` with the seed 528401010.

**How it showed.** It reported "P1 denies a result that it holds" for three answers of `unknown`, 0.1 s after a start with a clock that was 30 s slow. That validator was still replaying, at heights 159 to 204 of 394, and gave all three results 1.3 s later.

**Cause,** by reading. `wire.md` allows that answer for an envelope that was taken before a restart. The check knows a start by health's reason, and health names a wrong clock first.

**Fix.** While health names the clock, a restarted validator counts as starting until it has shown any height. The check asks it for an account every 40 ms after a start, so that ends sooner than the poll of health would. Only `unknown` to a submission is excused, and no read or refusal.

**Test.** A planted fault: that answer, from a validator with a wrong clock that has shown a height, is still a violation.
