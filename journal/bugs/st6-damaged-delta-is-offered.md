# ST6: A damaged delta is offered again and again, until its holder restarts

State: open

**Who found it.** The tester of storage and the operator's tools. No fix has been tried; what follows is that report.

- **Class.** Hang of the network, with 2f disks lost. It takes three faults together.
- **Promise.** A damaged delta "costs only time" (N21), and "nothing depends on a delta". With f+1 survivors the network goes on by itself (N113, N15).
- **Trigger.** Validators prune. One is stopped until it needs a snapshot, and two others lose their disks. One bit has flipped in the last delta of the fourth, which keeps running.
- **Seen.** 2 of 2. The other three stay at `fetching the snapshot of height 256, 0% done`, for the 60 s watched. The source offers the same delta each time, never its sound snapshot or an earlier delta. Nothing commits, so no new snapshot replaces it. Its log does not name the file. A restart of the source cures it, but the manual advises against restarts for bad health.
- **Control.** No flipped bit: the network goes on by itself.
- **Cause.** `node/src/sync/queries.rs:76` logs the error at `debug`. Only `SnapshotStore::open` and `load` set a file aside.
- **Fix.** Set a delta aside when serving meets damage, and log it. Check what is served against the manifest, or scrub snapshots, since `SavedState::chunk` checks no chunk of the base.

**Test.** [`st6_damaged_delta_is_offered.py`](../../tests/known-bugs/st6_damaged_delta_is_offered.py), which is expected to fail.
