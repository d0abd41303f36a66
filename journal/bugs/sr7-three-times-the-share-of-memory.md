# SR7: A stranger can hold three times its share of memory

State: open

**Who found it.** The tester of overload. No fix has been tried; what follows is that report.

- **Class:** other broken promise. It is bounded.
- **Promise:** one address gets half of `memory_mib`, 128 MiB (operating.md).
- **Seen:** `sr7-three-times-the-share-of-memory.py`, 2 of 2. Holds of forged envelopes full of `propose` took 350 MiB, and 4,300 inquiries whose reader stops took 396 MiB. With `instruct`, as honest clients send them, it was 256 MiB.
- **Control:** transfers, and shut windows: 128 and 64 MiB.
- **Cause:** `node/src/api/envelopes.rs:61` and `api/ingress.rs:159` charge the entries without what they box. `api/guard.rs:113` charges a report of 7 bytes as 7, although it waits as a frame of some 300.
- **Fix:** charge each transaction's heap, and a fixed amount for each part of a stream.

**Test.** [`sr7_three_times_the_share_of_memory.py`](../../tests/known-bugs/sr7_three_times_the_share_of_memory.py), which is expected to fail.
