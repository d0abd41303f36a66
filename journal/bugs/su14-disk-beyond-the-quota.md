# SU14: Nets take up to 2.8 times their work on disk, not twice

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

- **Class:** other broken promise, small. **Promise:** at most "twice `work_per_day`" (operating.md#what-one-party-can-cost; P8).
- **Trigger and seen:** a venue's 100,000 books, each a net of its own, cost 6.4 million work and take 17.7 MB once due. Their lapsing was not measured. Among one member's 30 accounts it was 1.7 times (1 run). **Control:** one net, 0.5.
- **Cause:** protocol/src/work.rs:32 has no room for events. **Fix:** charge for opening a net, or correct the table.

**Test.** [`su14_disk_beyond_the_quota.py`](../../tests/known-bugs/su14_disk_beyond_the_quota.py), which is expected to fail.
