# CL1: A forked Python process can crash or hang

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** crash or hang, by a use of freed memory.
- **Promise:** "A process that has been forked can use the clients that it makes" (python.md#installing, N73).
- **Trigger:** plain use. The parent has used a client and keeps it open; its workers (`multiprocessing`, a preforking server) open their own.
- **Seen:** `cl1-fork-crashes.py`: of 96 workers, 6 died of SIGSEGV, and 2 hung past their calls' timeouts. In a second run 6 died. These clients have a `reader`; without one, 24 workers ran well. It depends on addresses, so on chance.
- **Control:** the parent has not used its client: 0 of 96.
- **Cause:** `parking_lot` has one table of parked threads for the whole process. The parent's collector (`bridge/src/events.rs:40`) and Tokio's workers (`Cargo.toml:98`, where `full` brings `parking_lot`) are in it at the fork. The child's new threads reuse their stacks and free their thread-local entries, so the table dangles. gdb shows the fault in `parking_lot::condvar::Condvar::notify_one_slow`.
- **Fix:** no `parking_lot` in the extension: `std::sync` in `bridge` and `client`, and Tokio without that feature. A contended `Mutex` or `RwLock` goes through the same table, and so does `Pkcs11Signer`.

**Test.** [`cl1_fork_crashes.py`](../../tests/known-bugs/cl1_fork_crashes.py), which is expected to fail.
