# Python calls the Rust client

**The problem.** Python had its own copy of the client's policy and transport. Sixteen of the last 19 changes to the client were made twice, and eleven bugs were in the copy alone.

**The answer.** Python keeps its types, codec and verifier, and asks the Rust client for everything that touches the network. Java's native half became `crates/bridge`, which both use.
Java takes answers as JSON in the shape of its records, and Python as canonical bytes.

## What it gained

The client's processor time for an envelope of ten transfers, 20 at a time, on a devnet of four validators. Signing is left out. Each figure is a run of 1,000 envelopes.

| Client | ms |
|---|---|
| Python's own, on aiohttp | 2.17; 2.17; 2.23 |
| Through the bridge, with typed results | 0.48; 0.46; 0.45 |

## The choices

- **PyO3 and maturin,** with the stable ABI. A trial with `ctypes` was as fast, but frees memory by hand and has no tool for wheels.
- **The extension's crate is empty without a feature.** Outside the workspace it would need a lock file of its own, and inside without the feature `cargo test --workspace` would need Python.
- **A thread collects events,** and wakes each loop once for all that have come. A descriptor for `add_reader` would save a hop, but ties a client to one loop, and not every loop has it. Rust threads that call into
  Python would wait for the GIL while deadlines pass.
- **Each client has its own threads,** which start with its first call. One runtime for the process would be dead in a forked child, and servers that fork are common in Python. `close` then really hangs up.
- **`client.verifier` has the Rust client's memory,** and no copy of it. Two memories that are reconciled now and then would let one believe keys that the other has seen retire.
- **Python does not verify each answer again.** Its checks of a large block take seconds. Whoever wants the second opinion asks `client.verifier`.

## What it cost

Installing takes Rust or a wheel. Of an `SSLContext` only the listed authorities can be read, so client certificates are gone. Stale answers are no longer logged, only false ones, and missing envelopes have no reason of their own there.

## Where the tests went

| Python's tests of | Are now, in `crates/client` |
|---|---|
| The transcripts, and the place in line | `transcripts.rs`, `heights.rs`, `line.rs` |
| Inquiries after an outage, and an expiry beside a silent third | `aftermath.rs` |
| The reasons for *not known* | `reasons.rs` |
| Floods beside an answer, and connections that serve again | `proxies.rs` |
| The roll call, and a standby that never answers | `failover.rs` |
| Slow pages, and `trust` beside liars that stall | `slowness.rs` |
| An endless list; an overtaken answer; a settled envelope in line | `heights.rs`; `endings.rs`; `verdicts.rs` |
| Clocks that change under a confirmation | `src/confirmation.rs` |
