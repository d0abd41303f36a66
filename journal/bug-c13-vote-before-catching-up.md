# C13: the governors can give a vote to an observer that has never caught up

State: open

**How it showed.** Four seeds in 100,000 of the simulator [never recovered](rules-of-liveness.md#five-of-them-never-recovered). Each gave a vote to an observer whose disk was
still empty. Such a one answers no probe, so together with liars or a lost disk more than f were faulty. No answer was wrong.

**Cause.** The ledger asks only that a seat has been an observer for an epoch. It cannot see how far that node has got, because an observer signs nothing and has no lane.

**What was done.** The simulator's governors now wait as the runbook says: an epoch is put off while its liars, lost disks and newcomers that have never caught up
are more than its f. The ledger is as it was.

**What a fix takes.** A transaction by which an observer signs a recent checkpoint, and a way for it to send that through a validator. It would show that the node ran once, and not that it still does.

**Rules that we worked through, and did not build.** No rule about numbers will do. The ledger must allow for f faulty validators and for each of k newcomers being unready, but
k more seats raise f by only about k/3. So it would have to refuse every addition. An observer can already sign `declare_protocol`, so the ledger could ask for that. But its node
has no lane and knows nobody's API, so a person would have to send it, which shows no more than the governors' own look at `tallyrun status`.

## Known issue

The ledger lets the governors add an observer that has never run or is far behind. It then counts among the f that may fail, and if that makes more than f, nothing commits until it has
caught up. Add an observer only once `tallyrun status` shows it healthy. The test is `an_observer_that_has_given_no_sign_of_having_caught_up_gets_no_vote`.
