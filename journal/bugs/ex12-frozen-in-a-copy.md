# EX12: An exporter that freezes in a `COPY` locks out the next

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** hang.
- **Promise:** "whichever side crashes"; "An exporter that has frozen inside a transaction must not lock its successor out for ever" (database.rs:22).
- **Trigger:** SIGSTOP during a `COPY`, at 300 transactions a second. By reading, a machine that vanishes then does the same until the server's keep-alives end, by default after two hours.
- **Seen:** after 350 s the `COPY`s are still `active`, and the successor waits for their shards. 2 of 2; it took 4 and 6 tries to hit a `COPY`. **Control** (frozen between statements): it goes on after 303 s.
- **Cause:** database.rs:25-26. `idle_in_transaction_session_timeout` does not run inside a statement, and `statement_timeout` is 0.
- **Fix:** once it holds `progress`, `discard_unfinished` should end the backends that block it. Also `SET LOCAL` the server's `tcp_keepalives_*`. The opening's `COPY`, under the advisory lock, has the same gap.

**Test.** [`ex12_frozen_in_a_copy.py`](../../tests/known-bugs/ex12_frozen_in_a_copy.py), which is expected to fail.
