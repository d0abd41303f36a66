# SR7: A stranger can hold three times its share of memory

State: fixed

**Who found it.** The tester of overload.

**How it showed.** Holds of forged envelopes full of `propose` took 350 MiB, and 4,300 inquiries whose reader stopped took 396 MiB. One address's share is 128.

**Cause.** Entries were charged without what they box. A report of 7 bytes was charged as 7, although it waits as a frame of several hundred.

**Fix.** `clients/footprint.rs` counts all that a parsed envelope keeps, and does not compile for a new kind of transaction until that is counted. Each part of an answer is charged 1 KiB more. The new test then showed that JSON answers and the metrics kept up to twice their length, which they no longer do.

**Test.** `tests/test_stopped_readers.py`, which has a stranger who stops reading for every path and every kind of group, and fails for a route without one.

**Cost.** An address's share holds about half as many instructions on their way as before.
