# C35: a validator that had been back for a moment no longer shortened the timers when it came back for good

State: open, in part

**How it showed.** A review of [C10](c10-long-timers.md) let the missing validator come back for 8 s, in which nothing committed, as with a disk that has room for a moment.
The liars only timed out. After its second return the next commit took up to 16 s among four, and 87 s among seven, in 40 simulated outages each.

**Cause.** Each validator could shorten the timers only once in each way between two commits, so that liars cannot keep them short on a slow network.

**Fix.** A further return counts too, but only once Δ has grown to twice what the last one needed. So a second return leaves Δ at no more than twice its setting, and a third at four times.
A liar can still not keep the timers short, and gains nothing on a network that is less than twice as slow as Δ.

**What is left.** Many brief returns use these up as well, if the timers have grown again between them. With the default Δ the seventh does nothing. To the others that validator looks just
like a liar on a slow network, so every rule that we found for the one helps the other.

**Tests.** `timers_are_short_again_although_the_validator_had_been_back_for_a_moment_before`, in `crates/node/tests/cluster`, took 30 s for the commit before the fix.
`a_liar_that_keeps_returning_cannot_keep_the_timers_short` holds the other side.

**Cost.** On a network that is very much slower than Δ, each liar can shorten the timers up to twelve times between two commits, and not twice.

**Review.** By reading: a return counts only while Δ is over a limit that doubles, and Δ has a ceiling, so the allowance ends and nothing overflows. We did not build a renewal with time.
To be sound it must leave the timers at their longest until honest leaders have surely had their turns. The returns of the test below come sooner than that, so it would narrow the bug and not close it.

## Known issue

If liars keep the chain from committing while an honest validator is away for long, and that validator comes and goes several times without a commit, commits can take a minute or more to resume
after its last return. Nothing is lost, and restarting the validators shortens their timers. `timers_are_short_again_however_often_the_validator_had_been_back_for_a_moment` shows it.
