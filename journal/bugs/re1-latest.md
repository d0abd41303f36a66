# RE1: After a restart, `/v1/latest` lacks the latest transactions

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** wrong answer (an unproven list, which the console shows).
- **Promise:** N5 and docs/wire.md:486: the list of latest transactions "is of a committed state at or above `min_height`, and states that state's height". B6 of the old list: a restart never costs a right answer.
- **Trigger:** a restart from a snapshot that has fewer than twelve transactions after it, as outside trading hours. The script sets `snapshot_period_ms` and `snapshot_min_mib`, since by default a ledger of three payments has no snapshot yet.
- **Seen:** 4 of 4. Both validators state a height far above the payments. One lists the payments, and the restarted, healthy one gives `[]`.
- **Control:** without the restart the lists agree.
- **Cause:** `crates/node/src/api/lists.rs:51` states `executed` for a list that only `execution/driver.rs:271` fills. `begin_at` neither rebuilds nor clears it.
- **Fix:** in `begin_at`, clear it and fill it from stored results, or refuse while it is incomplete. A snapshot from peers takes the same path.

**Test.** [`re1_latest.py`](../../tests/known-bugs/re1_latest.py), which is expected to fail.
