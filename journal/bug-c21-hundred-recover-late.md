# C21: a hundred validators on one machine take just over 5 s to recover from a restart of all, or from a partition

State: open

**How it showed.** Seven scenarios ran once each at 6ca32d2, with `--validators 100` on 32 idle cores. All seven had passed at
732dbe8. `crash-third`, `silent-third`, `old-disk` and `pause-leaders` still do. `restart-all` (seed 1143500127) recovered in
5,073 ms, `empty-disk` (75113213) in 5,308 ms after its restart of all, and `partition` (1751316920) in 5,734 ms after its even
split, which the lab reports as a violation of P4. Nothing was lost and no answer was wrong.

**Cause.** Not established. The two restarts miss by less than the second for which a validator now [listens for later
epochs](bug-c1-second-chain.md), so that is their likely cause. For the partition we do not know. The [wider requests for
blocks](bug-c4-near-liars.md) and the [links' quicker recovery](bug-e3-slow-after-loss.md) are the first to look at.

**Fix.** None has been tried yet. The limits stay as they are.

**Tests.** None is expected to fail yet. These runs need the whole machine, and could pass by chance.

## Known issue

With 100 validators on one machine, commits can take 5 to 6 s to resume after all have restarted or a partition has healed. They
do so by themselves. `restart-all`, `empty-disk` and `partition` show it with `--validators 100`; no test in CI does yet.
