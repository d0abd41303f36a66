# FI7: `obligations --funding --until DATE` leaves out what is due on that day

State: open

**Who found it.** The tester of files. No fix has been tried; what follows is that report.

- **Class:** wrong answer. **Promise:** it says what each account must get for all that is due by then (clearing.md). Its default, and every other bare deadline, is the day's end.
- **Trigger and seen:** a purchase is due tomorrow at 16:00, with 500,000.00 USD lacking. `--until TOMORROW` sums up to 00:00, and shows no need. **Control:** `T23:59:59Z`.
- **Cause:** obligations.rs:74 uses `block_time`. **Fix:** `end()`.

**Test.** [`fi7_funding_leaves_out_the_day.py`](../../tests/known-bugs/fi7_funding_leaves_out_the_day.py), which is expected to fail.
