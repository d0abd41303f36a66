# RE21: a height in a gap is refused for good, and then served

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** After a lost disk and a snapshot, a checkpoint got `pruned` without a time to retry, and was served a second later. Blocks and notices were refused in the same way.

**Cause.** The API did not know whether a gap was being filled.

**Fix.** The filler publishes what it has tried in vain, for whole heights and for checkpoints apart, since those are fetched whatever the budget. Every other lack has a time to retry.
A try counts if the disk had room, and all peers were connected. For a validator with a retention budget, a quorum of them is enough.

**Options.** If every gap had a time to retry, clients would wait for ever for one that nobody can fill. If a validator that prunes waited for all peers, one dead peer would do the same to every pruned height.
What retention has just dropped is not final at once either: it drops whole segments, and the filler may fetch some back.

**What it costs.** After a start, or once a height is pruned, the refusal becomes final a second or so later, or when the filler has finished a long gap.

**What it cannot foresee.** The filler goes on asking. So a final refusal is still overtaken if the only holder was silent though connected, or was away from a validator that has a budget, and then returns.

**Tests.** `a_gap_that_may_yet_be_filled_is_not_refused_for_good`, and `a_gap_that_nobody_can_fill_leaves_both_its_sides_served` for the refusal that is final.
