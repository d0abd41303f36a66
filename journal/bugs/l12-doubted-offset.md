# L12: validators doubted the governors' own setting of the clock, and stopped payments for ten minutes

State: fixed

**How it showed.** A review of [C3](c3-restarts-in-a-jump.md) set the clock of a healthy network 3,000 s ahead, which the command allows. Envelopes were then refused with `clock`, and so was the
decision to take it back. In a simulator that was patched to draw offsets of up to a day, 13 of 200 seeds with `--epochs` did not recover in time.

**Cause.** The offset was added before a jump is judged, so a large change looked like a false jump and was doubted for ten minutes. Clients followed it at once, and so did any validator that had just
started. Those and the doubters then refused each other's blocks.

**Fix.** A validator moves its own time with the offset as it enters the epoch. One that is doubting its system clock already does not, since the offset is meant to lead to the time that it keeps.

**Tests.** `payments_settle_once_at_both_ends_of_the_offset_that_the_ledger_allows` goes to two centuries, to zero and back, and failed before the fix. Those 200 seeds and 500 more pass with it, and so do 300 with offsets of centuries.
The patch to the simulator was not kept, since another draw would change every seed that a test names.

**Cost.** A mistaken offset moves block time at once, and so does one that is decided while a quorum's clocks are still fast. There are no ten minutes in which to put those right.

**What lost.** A first attempt kept the doubt, and let the command and the clients send the undoing within it. That worked, but left payments stopped and the validators divided.

**Review.** A first one only read the change.
A second ran seven validators under three Python payers, and set the clock to 700, 3,000 and 6,000 s ahead while it killed and restarted two, two and all of them. It then took 15 s back, with a restart,
and decided on zero and at once on 6,010 s. Payments never paused for more than 2.2 s, and the payer was debited once for each of the 1,818 that were certified. No system clock jumped in that run.
The fix stood. The command line could miss the offset, which is [R63](r63-validity-without-offset.md).
