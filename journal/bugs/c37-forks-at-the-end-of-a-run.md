# C37: with each small fork at the end of its lane, a liar had one honest validator send another the whole lane

State: fixed

**How it showed.** A review of [C36](c36-gap-closed-by-another-fork.md) gave everybody a run of 1 MB in the liar's lane. Then it forked the last batch once a second, and showed one validator
only a child of that fork. For 20 forks of a few bytes each, that validator's neighbour sent it the whole run 20 times.

**Cause.** Below a fork a validator asks for everything, since what it holds may be of no use. One small batch then completed the run that it had asked for, so the gap had closed, and the next could be asked for.

**Fix.** A neighbour is asked for a fork only if the chain has ordered as much of the lane as was last asked of it. Other gaps lie above what is held, and are asked for as before.

**Tests.** `a_new_fork_at_the_end_of_a_run_does_not_have_the_whole_run_sent_each_time`, in `crates/node/tests/cluster`, counted 20 before the fix, and now 1.

**Cost.** For a lane that forks again before it is ordered, only its author is asked, until a block names the fork.

**Review.** Five other ways to fork or extend a run of 1 MB were tried, 20 times each: forks that grow by one or two batches, plain extensions, both in turn, and a fork that is shown in part.
In none did honest validators send each other more than the run once.
