# R20: with a third of 100 validators silent, Python could not prove an expiry in time

State: fixed

**How it showed.** Every call gave `Unknown` after its 30 s, and the next began from nothing.

**Cause.** It asked one validator at a time, and waited 2.5 s for each that was silent.

**Fix.** It asks f+1 at a time, as Rust does (`_inquiry.py`), and all the inquiries of one client together 256 at a time.

**Tests.** `test_an_expiry_is_asked_of_more_validators_at_once_than_can_be_silent`, which failed before.

**Cost.** A lookup of a settled envelope makes f+1 requests, where it made one.

**Review.** Its test still passes now that a proof takes 67 statements of the 67 that answer ([R46](r46-just-retired-keys.md)).
