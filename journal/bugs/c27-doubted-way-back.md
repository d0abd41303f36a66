# C27: after a jump that all believed, validators doubted the way back, and refused one another's blocks

State: fixed

**How it showed.** In 16 of 20,000 seeds of `sim --fast-clocks`, commits did not resume within 5 s of the clocks being right. CI
ran only the first 300.

**Cause.** The chain had followed the false jump, as in [C3](c3-restarts-in-a-jump.md). When the clocks were put right, some
validators doubted that and kept to the false time, for up to ten minutes. Others had started since, or had kept another time, and
refused their blocks. With a liar beside them, most turns failed.

**Fix.** Only a jump ahead is doubted. Block time cannot go back, so a jump back can do no lasting harm. Block time now also
stands still from the moment that the clocks are right, so true time catches up ten minutes sooner. Of the same 20,000 seeds only
15909 still fails. No clock is doubted in it, and three of its ten validators are mute leaders, so we take it for
[C25](c25-slow-leaders-in-a-row.md), without having traced it.

**Tests.** `a_clock_that_is_set_back_is_believed_at_once`, and `sim-17680` and `sim-7156` in `.ci/seeds`. All failed before the
fix.

**Cost.** A validator whose clock is falsely set back stops voting at once, where it went on for 3 s, or for ten minutes after a
large jump. If that happens to all, block time stands still, and after about a minute envelopes from clients with right clocks are
refused. Both end when the clocks are right.

**Review.** A transcript found [C28](c28-back-and-then-ahead.md). With its fix, a patched simulator set back the clocks of one validator, of f + 1 and
of all, by up to an hour and for up to 40 s. A fourth form ended with a false jump ahead. Each passed 300 seeds, and commits resumed within 3 s. The patch
was not kept. Restarts and the governors' offset during a step were only read, as was this: if a false step of over ten minutes lasts until block time
has come down to it, its correction is doubted for ten minutes, as before the fix.
