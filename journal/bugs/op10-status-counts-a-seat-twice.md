# OP10: `status` counts a URL that is listed twice as two validators

State: open

**Who found it.** The tester of storage and the operator's tools. No fix has been tried; what follows is that report.

- **Promise.** "`tallyrun status` asks every validator" (operating.md#health).
- **Trigger and seen.** `network.json` has one URL twice. With that seat's validator down it prints `4 of 4 are healthy`, 2 of 2. **Control.** 3 of 4.
- **Cause.** `ask_status` in `crates/client` checks the network, and `cli/src/query.rs` does not check the seat.

**Test.** [`op10_status_counts_a_seat_twice.py`](../../tests/known-bugs/op10_status_counts_a_seat_twice.py), which is expected to fail.
