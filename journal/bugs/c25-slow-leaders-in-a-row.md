# C25: slow liars that lead in a row can make a recovery take over 5 s

State: open

**How it showed.** While mending [C12](c12-slow-epoch-ends.md). With `sim --liars last-moment-leader --validators 10`, some lanes commit nothing within 5 s of the healing in 5 of the seeds 0 to 333 at 87363c8.
Nothing was lost and no answer was wrong.

**Cause.** A view must allow an honest leader 5.5Δ, or 7.5Δ after a failed one, and a liar can use all of that. Three such views take 4 to 5 s. In seed 59, the one that we traced, they come on top of a turn that an honest leader
[owes from the outage](c24-turn-owed-after-healing.md).

**What was tried.** C12's rules shorten the honest leaders' views that fail, and left 4 of those 5 seeds. They cannot shorten a liar's. A voter does not know whether another is still fetching batches, and if voters said so, liars would too.
Shorter views need blocks that order only what a quorum has acknowledged, which would [cost every result a message delay](../../crates/consensus/README.md#3-what-one-lane-can-cost-the-others-is-bounded). We have not built that.

**Tests.** `sim-slow-leaders`, in `.ci/seeds`, is expected to fail.

**Review.** In seed 59, less time goes to the liars' own views than to honest ones. One is the turn that is owed. In two more the leader waits 2Δ to replace its early block, because the liars have sent no timeouts.
We built four changes, and ran the seeds 0 to 599 with them.

| Change | Seeds that fail |
|---|---|
| None | 5 |
| That leader does not wait for a validator that has shown it the TC | 6 |
| The same, and a voter gives up 4.5Δ after its own vote | 2 |
| No such wait and no owed turns at all, which would let liars fail honest turns | 4 |

None ends it, and seed 92 fails with all. Liars could also undo the first by showing no TC, and the second has no argument yet for a vote on an early block. So none is in.

**Under a roster** the same can happen. Of the seeds 0 to 199 of `sim --validators 16`, seed 53 misses the 5 s. Blocks commit again after one second, but usurpers fail their turns and two honest leaders owe theirs, so three lanes' backlogs are not ordered in time.

## Known issue

If a third of the validators lie by leading as slowly as they may, and several of their turns follow an outage, commits can take more than 5 s to resume. Among ten validators that happens in about one
simulated outage of a hundred. Nothing is lost, and the console shows [who leads slowly](../../docs/operate/operating.md#slow-leaders). Test: `sim-slow-leaders` in `.ci/seeds`.
