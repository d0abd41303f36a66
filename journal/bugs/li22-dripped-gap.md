# LI22: One liar dripped a gap, and a validator said `unknown` of a payment that it had certified

State: fixed

**Who found it.** The tester of liars.

**How it showed.** A validator was down while an epoch ended, and until its honest peers had pruned the blocks that it missed. A liar that still had them gave one true height every 2 s.
After 120 s the validator was healthy, but said `unknown` of a payment that it held, answered 410 for that block, and stated no expiry. With the liar silent, all three were answered within 30 s.

**Cause.** Since [ST24](st24-old-gap-holds-up-a-new-one.md), all heights up to where a turn had ended counted as on their way. Their checkpoints were not fetched, so neither were their recent results,
and no lower gap was tried. The drip kept it so.

**Fix.** Heights count as on their way only if more than f peers gave pages in that turn. Any other gap is treated as one that stays: its checkpoints and recent results are fetched, and the lower gaps have their turns. Its filling goes on meanwhile.

| Option | Why not |
|---|---|
| Fetch the checkpoints of every gap at once | Every ordinary filling would fetch and store the recent results twice |
| Go by how much a turn has brought | A liar can stay just above any limit, and an honest peer may be below it |
| Count the peers that are still being asked | Those that lack the heights are asked again after 30 s, which a liar can time for the end of each turn |

The fetching of recent results has a mistake of the same kind, which is [LI24](li24-dripped-recent-results.md).

**Test.** `a_liar_that_drips_a_gap_keeps_back_neither_proofs_nor_recent_results`.
In the tester's script the validator now answers after 20 s, with a retention budget and without.

**Cost.** Where f peers or fewer supply a gap, its recent results are fetched and stored twice, and lower gaps share the time with it. The effect on speed has not been measured.
