# ST1: One bad sector stops pruning and mending

State: open

**Who found it.** The tester of storage. No fix has been tried; what follows is that report.

- **Class.** Other broken promise. It ends in a full disk.
- **Promise.** Older damage is counted as a gap and mended, and is `pruned` to clients. A damaged opening costs "the heights of one segment" (storage.md, For operators and Damaged history). D6 and D16, which names EIO, are called fixed.
- **Trigger.** Reads of the first 512 bytes of one old segment of `chain/` give EIO. The validator has a retention budget.
- **Seen.** 3 of 3. A quarter to a third of all heights go missing, for one segment of thirteen, and none is fetched again. In one run clients got `internal`. Nothing is pruned any more: 106 MiB on a budget of 32, beside 29 at its peers. Health stays good, and the log has one warning about pruning.
- **Control.** The same sector zeroed: all is mended, and retention goes on, 2 of 2.
- **Cause.** `store/src/log/segment.rs:53,59` report EIO as `Error::Io`, and `unless_damaged` (`log/salvage.rs:115`) passes that on. So the search over openings fails (`log/mod.rs:233`), and with it `prune` (`:379`) and `bytes_from` (`:361`), which the filler calls before each page.
- **Fix.** Once the store is open, let `Segment::read` and `Segment::opening` turn a bad sector into `Error::Damaged`, as `ids/run.rs:266` does. Fail health while pruning fails.
- **Elsewhere.** These also excuse only `Damaged`: `node/src/execution/driver.rs:191` and `store/src/results/mod.rs:195`, where a replay would stop the validator; `results/mod.rs:121`, where an index would never be rebuilt; `reader.rs:223,241` and `node/src/api/history.rs:268`, which give `internal`.

**Test.** [`st1_bad_sector.py`](../../tests/known-bugs/st1_bad_sector.py), which is expected to fail.
