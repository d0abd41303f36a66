# OP31: The runbook's `AHEAD=` believed whichever validator was listed first

State: fixed

**Who found it.** The tester of backups and clocks.

**How it showed.** Block time was 3,000 s ahead. With the first validator's clock 1,800 s slow the runbook gave 4,794, which moved block time further on. With it 900 s fast it gave 2,094, and payments were still refused.

**Cause.** The command took the first row of `status`. It took no row, or a failure of `epoch`, for 0.

**Fix.** It takes the median of at least a quorum of validators, which f wrong clocks cannot move outside the others' figures. With fewer, or if `epoch` fails, it says so and leaves `AHEAD` empty. [OP34](op34-no-way-on-without-a-median.md) added what to do then.

**Test.** `test_one_wrong_clock_does_not_decide_how_far_block_time_is_ahead`.
