# RE4: A stall of 30 s closes streams of blocks

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** other broken promise (minor).
- **Promise:** docs/wire.md:466, "blocks without end". N8: `slow_client_ms` closes "a connection that has given the validator nothing to do".
- **Trigger:** no certified block for 30 s, while a reader waits on a stream.
- **Seen:** 2 of 2. The validator closes it 30.0 s after the last block.
- **Control:** after a stall of 10 s the stream goes on.
- **Cause:** `crates/node/src/api/blocks.rs:83` lacks the `StillOwed` that `envelopes/groups.rs` sets, so `connections.rs` counts the waiting reader as idle. By reading, `make_room` can evict it too.
- **Fix:** add `Extension(StillOwed)`.

**Test.** [`re4_stream_in_a_stall.py`](../../tests/known-bugs/re4_stream_in_a_stall.py), which is expected to fail.
