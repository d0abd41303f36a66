# EX13: A member's export omits some failed attempts

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** wrong answer. **Promise:** it has "the counterparty's first failed attempt to match each of its pending instructions".
- **Trigger and seen:** signed attempts that got `instructions_quota`, `validity_ended` or `too_far_ahead` are missing. 2 of 2. **Control** (`mismatch_cash`): there.
- **Cause:** the list in part.rs:137. **Fix:** add every outcome that follows `unauthorized`. By reading, a venue's `book` that gets `instructions_quota` is left out too.

**Test.** [`ex13_attempts_left_out.py`](../../tests/known-bugs/ex13_attempts_left_out.py), which is expected to fail.
