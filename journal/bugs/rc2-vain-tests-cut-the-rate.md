# RC2: after a second spell of heavy loss, results took over 5 s

State: fixed

**Who found it.** The tester of recovery, by tracing [K17](k17-bad-lines.md).

**How it showed.** The outside check's `weather` waited 6.5 s for a result, which was listed as K17c. `loss-twice` took 10 s.

**Cause.** A short spell of loss ends during its test, so the line passes for full. In the next spell each vain test halved the rate and kept it so, down to 16 kB/s. From there it rose gently, and admission had no room.

**Fix.** A vain test of a loss without a queue gives the rate back, and when that loss ends the rate doubles. [The options and their numbers](../recovery-from-bad-lines.md).

**Tests.** `new_batches_flow_within_seconds_of_a_second_spell_of_loss`, and the scenario `loss-twice`. `a_line_that_is_both_lossy_and_full_is_not_overrun` guards the other side.
