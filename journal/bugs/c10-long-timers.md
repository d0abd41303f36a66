# C10: after a validator that could not vote returned, the next commit could take a minute

State: fixed

**How it showed.** One of four only gave signs of life, as with a full disk, while a liar only timed out. Of 40 such outages the
worst took 82 s to end.

**Cause.** The failed views lengthen Δ, and only a silent validator that was heard again shortened it.

**Fix.** A vote or a timeout after four views with neither counts as a return too. Each validator can return once in each of the
two ways between commits.

**Tests.** `timers_are_short_again_once_a_validator_that_could_not_vote_does`, in `crates/node/tests/cluster`, which failed before
the fix.

**Cost.** On a network that really is slower than Δ, each liar can shorten the timers twice between two commits, and not once.

**Review.** The test fails with the fix taken out. Among four and seven validators, commits also resumed within 3.7 s if the validator had gone on timing out, or came back by a restart. They did
not if it had been back for a moment before, which is [C35](c35-brief-returns.md).
