# CO3: One batch that does not compress stops all packing

State: open

**Who found it.** The tester of the core. No fix has been tried; what follows is that report.

- **Class.** Other broken promise.
- **Promise.** "A new batch of 4 KiB or more that goes to at least 12 peers is compressed with Zstandard, if that saves a quarter" (links.md:146). The figure for `national` (performance.md:29) rests on it.
- **Trigger.** Plain use, with 13 validators: one valid envelope of 5 KB that 50 members have signed. Any batch of 4 KiB that shrinks by less than a quarter will do.
- **Seen.** Before it, the validator sends each peer 0.01 to 0.02 bytes for each byte of very repetitive envelopes. After it, 1.07 to 1.24: 2 of 2 runs. Nothing is logged.
- **Control.** With one signer they stay packed: 1 of 1.
- **Cause.** `compress2` fails for want of room (`node/src/frames/packed.rs:47`), which leaves the thread's context in the middle of a frame. From then on `set_parameter(ContentSizeFlag)` fails (line 42), and `.ok()?` returns before the `compress2` that would reset it. The unit test tries random bytes last.
- **Fix.** Reset the session first, or set the parameters once, when the context is made.

**Test.** [`co3_packing_stops.py`](../../tests/known-bugs/co3_packing_stops.py), which is expected to fail.
