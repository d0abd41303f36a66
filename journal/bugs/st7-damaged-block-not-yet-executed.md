# ST7: A damaged block that is yet to be executed is not fetched again

State: open

**Who found it.** The tester of storage and the operator's tools. No fix has been tried; what follows is that report.

- **Class.** Hang of one validator.
- **Promise.** Damage before the last segment of `chain/` is a gap that is mended (N25). The log itself says "a running validator fetches those heights again".
- **Trigger.** Execution lags by two segments (the outside tests' shim holds up its thread), the validator is killed, and a bit flips in a batch that it had not executed. The restart is without the shim.
- **Seen.** 2 of 2. `catching up: at height 7 of 105; waiting for block 8`, for the 90 s watched, while all three peers hold every height. By reading it ends only when a peer offers a later snapshot or delta: seconds under load, minutes on a quiet chain, and never if the quorum needs this validator.
- **Control.** The bit flips in a block that it had executed: mended.
- **Cause.** `node/src/sync/backfill/filler.rs:113` sees gaps only below the last whole height, and consensus fetches only above its root.
- **Fix.** Fetch such a block by the hash that its child names.

**Test.** [`st7_damaged_block_not_yet_executed.py`](../../tests/known-bugs/st7_damaged_block_not_yet_executed.py), which is expected to fail.
