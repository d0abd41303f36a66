# C13: the governors can give a vote to an observer that has never caught up

State: fixed

**How it showed.** Four seeds in 100,000 of the simulator [never recovered](../rules-of-liveness.md#five-of-them-never-recovered). Each gave a vote to an observer whose disk was
still empty. Such a one answers no probe, so together with liars or a lost disk more than f were faulty. No answer was wrong.

**Cause.** The ledger asked only that a seat has been an observer for an epoch. It could not see how far that node had got, because an observer signed nothing and has no lane.

**Fix.** The ledger adds an observer only if that has itself declared the protocol version in the present epoch, and otherwise says `too_soon`. The end of an epoch wipes every
observer's declaration. A node signs one only while it is healthy, which takes having executed the chain up to a quorum's word and seeing blocks commit. It has no lane, so it hands the
envelope to whoever asks, and each governor's command fetches and sends it. No format of the state, of a frame or of a transaction has changed. The simulator has no ledger, and its governors wait as this rule makes real ones wait.

**What is left.** A newcomer that fails after it has spoken is a validator that fails, and counts among the f like any other. So does one that lies. Anybody can fetch and send the declaration
long before the decision, so the ledger knows only that the node was healthy within this epoch. The command therefore asks the node each time, and gives up unless it is healthy now.

**Tests.** `an_observer_that_has_given_no_sign_of_having_caught_up_gets_no_vote` was the expected failure. `an_observer_gets_a_vote_only_once_it_has_said_that_it_has_caught_up` does it with real
processes and the command line. The ledger's model has the rule. The tests that add a validator, the lab and the check from outside now send the declaration first.

**Cost.** One more envelope for each addition, and the governors must reach the observer's API, or be handed the envelope within a minute. A stranger can make the seat pay for one declaration in each quarter of the horizon, until one has settled.

**What lost.** No rule about numbers will do. The ledger must allow for f faulty validators and for each of k newcomers being unready, but k more seats raise f by only about k/3. An observer
could send its declaration over its links by itself, but that would be as old as its first start, and would give liars a new kind of frame.

**Review.** A declaration that an epoch's end had wiped could not be given again at once, which is [L13](l13-same-declaration.md). The lab's `reconfigure` and `upgrade` pass. By reading: a seat cannot be admitted
and added in one epoch, and an observer whose release lacks the next version is refused. A declaration that was signed just before an epoch's end counts in the next, for three quarters of the horizon at most. An
observer that replaces its keys as it is added is not asked again, and counts among the f like any validator that does so.
