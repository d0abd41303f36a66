# ST4: A new disk under retention needs twice the memory

State: fixed

**Who found it.** The tester of storage.

**How it showed.** A validator with a budget and 8 million accounts got a new disk. It fetched the oldest blocks while the snapshot came. When filling stopped at the budget, it built the genesis to compute their results,
and its memory went from 800 to 1,400 MiB.

**Cause.** The filler computed lost results after any stop, whatever the reason and the size of the state. A moment without a connected peer led there too.

**Fix.** A large state is held twice only for a gap that the budget has room for, and that a connected quorum has failed to supply for 30 s. That holds for stranded blocks too. A saved genesis counts for the size.

**Test.** `a_large_state_is_not_held_twice_for_results_that_the_budget_has_no_room_for`. A hook has its small state count as large.

**Cost.** With a large state, results that no peer has come 30 s later, and not while no quorum is connected.
