# ST2: A flipped bit before the last segment can stop a validator

State: open

**Who found it.** The tester of storage. No fix has been tried; what follows is that report.

- **Class.** Crash.
- **Promise.** Only damage in the last segment refuses a start. Damage "further back" is a gap that the validator mends (storage.md, For operators). A node carries on without data that it can get again (the requirements).
- **Trigger.** One bit flips in the proof of an epoch, in the segment before the last. The live copy of each proof is always in one of the last three segments.
- **Seen.** 3 of 3. At the second roll the process exits with `chain/0000000000.log is damaged`, and so does every start. Its operator must give up the whole folder, although the proof is in memory, beside the key, and at every peer.
- **Control.** The bit flips in a batch of the same segment: it runs on and mends it, 2 of 2.
- **Cause.** `store/src/chain/writer.rs:156` copies a lingering record forward by reading it from the disk, and an error there is fatal. `store/src/log/recovery.rs:73-78` demands every record that the last opening lists.
- **Fix.** Write lingering records again from memory. At a start, take a damaged proof from `key_epochs`, and skip a listed record that the last segment has superseded.
- **Elsewhere.** Any record that was alive at the last roll refuses a start, even if it has long been superseded: `--tail` flips the last byte of the segment before, 2 of 2. By reading, evidence and lingering batches can stop a roll too.

**Test.** [`st2_older_segment.py`](../../tests/known-bugs/st2_older_segment.py), which is expected to fail.
