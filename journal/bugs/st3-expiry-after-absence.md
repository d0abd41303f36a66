# ST3: Under retention, a rolling restart can leave an envelope without a verdict

State: open

**Who found it.** The tester of storage. No fix has been tried; what follows is that report.

- **Class.** Other broken promise. The member never gets a verdict, so it can never safely sign again.
- **Promise.** "An envelope's fate can be proven for at least a horizon after its expiry", whatever the budget (storage.md, Retention; promises.md, History; D40). "Absences alone lose no history."
- **Trigger.** No fault. All four validators have a budget that holds less than the last four minutes of blocks, which is D40's case. Two are stopped one after the other for about two minutes, and each comes back by a snapshot.
- **Seen.** 4 of 4, once with the default horizon and periods (`--defaults`, with a budget of 96 MiB), whose figures follow. With all four healthy and no disk short, 92 s after the expiry (horizon 120 s), they answer `expired, expired, unknown, unknown`, and that never changes. A proof takes three. The other two still hold every result of the window, so this is not the known limit of a window that f+1 have pruned.
- **Control.** Away for a second, so that they replay: all four sign, 2 of 2.
- **Cause.** D40 spares recent results from pruning, but nothing fetches them. `node/src/sync/backfill/filler.rs:310-317` stops at the budget whatever `min_results_ms` says. And `node/src/frames/backfill.rs:182-184` gives no results for a height whose blocks are pruned.
- **Fix.** Add a `Wanted::Results`: checkpoints with their results, which `results_root` verifies without the blocks. Fetch the last `min_results_ms` of every gap with it, outside the budget, as `link` does for checkpoints, and keep them with `fill_results`.
- **Elsewhere.** By reading: one such absence and one validator that is down are enough. Spared results without their blocks are never scrubbed (`scrub.rs` reads `whole_heights`), and cannot be mended. Notices in such a gap are lacking too.

**Test.** [`st3_expiry_after_absence.py`](../../tests/known-bugs/st3_expiry_after_absence.py), which is expected to fail.
