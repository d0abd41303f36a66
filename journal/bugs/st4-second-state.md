# ST4: A new disk under retention needs twice the memory

State: open

**Who found it.** The tester of storage. No fix has been tried; what follows is that report.

- **Class.** Other broken promise. At the manual's 250 million accounts, two states of 20.7 GiB would not fit the 32 GiB that it says to provide. That size was not run.
- **Promise.** An empty disk builds a large genesis "only if it takes no snapshot". For lost results "the peers are asked first ... for any if the snapshot has over 64 MiB" (storage.md). journal/deltas.md lists this among what was mended.
- **Trigger.** Plain use. A validator with a budget gets a new disk, and a peer still holds the first blocks, as backups.md asks. The state has 8 million accounts.
- **Seen.** 4 of 4. It fetches the oldest blocks while the snapshot comes. When filling stops with `RetentionBudget`, it logs `computing lost results again heights=1 to 222 from=0`, and its memory goes from about 800 to 1,400 MiB until that is done. It is voting by then, and those heights are the next that retention drops.
- **Control.** No budget: no second state, 2 of 2.
- **Cause.** `node/src/sync/backfill/filler.rs:129` recomputes after any stop, whatever the `Obstacle` and whatever `is_state_small` says.
- **Fix.** Recompute nothing below a stop for `RetentionBudget`. With a large state, recompute only after connected peers have said for some time that they lack those heights.
- **Elsewhere.** By reading: `NoSource` because no peer is connected at that moment leads to the same line. One damaged result and a short partition then start a serial replay from the genesis. That "may take days", and the thread meanwhile neither fills nor scrubs.

**Test.** [`st4_second_state.py`](../../tests/known-bugs/st4_second_state.py), which is expected to fail.
