# R49: with one validator down, a reader without a pass was told only that a connection had failed

State: fixed

**How it showed.** On a closed network with three of four validators running, `tallyrun parties` without a pass said "Connection
refused". It used to say that only admitted parties may read.

**Cause.** Since [K11](k11-receipts-and-lists.md) a list is read like any other read, from whichever validator answers. Those
who refuse for good are not asked again, so the last failure was always that of the one that was down.

**Fix.** If over a third have refused for good, a read that runs out of time gives their reason.

**Tests.** `test_with_the_debian_package`, in `tests/test_runbooks.py`, which failed.

**Cost.** While a validator is down, such a command still waits out its `--timeout`.

**Review.** Python still had this bug, and in Rust a liar could choose the reason ([R51](r51-reason-of-a-refused-read.md)).
