# LI1: One liar of four forked the chain

State: fixed

**Who found it.** The tester of lying validators, by reading the validator as a liar would.

**How it showed.** After a partition of two seconds, one honest validator gave a receipt for a payment. The other two certified
another payment of the same cash at the same height and index. Nothing crashed, and all settings were the defaults.

**Cause.** The proof needs each voter to hold a QC as high as the parent's, so that its later timeouts name one. `Rules::vote` did
not check that. It was true only because every path that marked a block as having a QC also showed that QC to the rules, until
1551615a added one that did not: a walk verified the QC of its top, dropped it, and marked the blocks below. A liar can start a walk
with 384 made-up blocks. Its victim voted for a child of B, which committed B, and then timed out naming the QC before B's.

**Fix.** `Rules::vote` compares the parent's view with the highest QC, and rule 2 says so. `BlockTree::vouch_for` marks no block above
that QC. Either alone prevents the fork. Eight more premises held by convention alone, and
[the protocol](../../docs/internals/protocol.md#what-the-proof-assumes) now lists how `safety/` keeps each.

**Options for the walk.**

| Option | Result |
|---|---|
| Show the top's QC to the rules before the walk | Tried first, and safe. But it is one more step that a caller must remember. The recorded attack then stopped at its eighth step of twelve, so it could no longer show whether the rules hold |
| Take only a top at or below the highest QC, as 0.3.0 did | Not tried. An honest peer answers with its best block, which is often newer, so walks would be hard to begin on a moving chain |
| Walk from any QC, and let the tree mark nothing above the highest | Chosen. The check is in `safety/`, and holds whoever calls it. The whole attack runs, and fails |

**Options for what is endorsed as committed.** Any checkpoint below the root was signed. The tree remembers only 1.6 s of blocks, and an execution that
lagged by more would have certified nothing. So it keeps 4,096 ids, in 128 KiB. A list that grew to 32,768 failed the test of a validator's memory.
At first the ids began anew at a start, so a validator endorsed nothing that it replayed. That delayed the first certificate, and changed the course of every seed with a restart.
At 3bf398d4, seed 35 of `sim-mute-leaders` then missed the 5 s: a slow sync, two restarts' closed views around an epoch's end, and a mute leader added up, as in U24.
A start now follows the hashes down through the stored blocks. That removes the delay, and the seeds take their old course; it does not mend U24.

**Why no check saw it.** The model checker offered a validator only parents whose QC it had seen, which is the premise itself.
The simulator's audit would have caught the vote, but 400 plain seeds take no block by a walk.

The model checker now assumes nothing of the callers. The simulator checks the tree after every poll, counts the ways into it, and has
`--rare-paths`. Its first liars brought only 59 blocks by walks in 1,500 seeds. The guess that honest pages were too quick was wrong: a made-up page is looked at only if it begins on a block that the
victim holds. With that, 1,000 seeds bring 863.

**Tests.** With both checks taken out, which is the weakening "vote without holding the parent's QC":

| Check | Fails |
|---|---|
| `a_vote_on_a_block_that_came_by_a_walk_binds_every_later_timeout` | with a timeout that names view 10 after a vote on 11 |
| `one_liar_and_any_restarts_fork_nothing`, the model checker | with an abandoned commit |
| `sim --rare-paths`; with `--epochs`; `sim --adversary` | at seeds 6, 0 and 5 |

**Cost.** 128 KiB of memory, and reading the last uncertified blocks at a start. No format or message changes.

**What is left.** The core takes its driver's word that a snapshot's seal is verified, as it does for a sync and for what executing a block came to.
