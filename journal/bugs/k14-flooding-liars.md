# K14: liars that flooded their links stopped commits for 20 s, and false certificates overwhelm one machine

State: open, in part

**How it showed.** With `liars --liars link-abuser --loss 0.1` nothing committed for 20 s on a busy machine, and 43% of the
envelopes were not certified. And 100 validators on one machine did not withstand 33 that sent false certificates.

**Cause.** Not established. [Liars](../liars.md) and [full lines](../full-lines.md) describe what 150b927 changed in the budgets and the
links.

**Fix.** At 88f05d6, on 16 cores and with the seed 1628103632, that run had no gap over 1,357 ms and certified everything. Its p99
was 2,736 ms where 732dbe8 had 7,200, which still misses its 2,500 and belongs to [K20](k20-slow-results.md). That is one run,
and not on a busy machine. False certificates among 100 were not run again.

**Tests.** CI's small `link-abuser` must certify everything. `false_certificates_do_not_stop_commits_on_full_cores` and
`floods_do_not_stop_commits_on_full_cores` are expected to fail. They slow sixteen simulated validators until a healthy network only just keeps up, which a third test checks.
With threads 40 times slower than real ones neither kind of liar paused commits for more than 2.4 s, and at 80 times both did for over 8 s. The simulator has no packets, so its flood is one of messages.

**Cost.** This page has no change of its own. The two pages named above have the costs of theirs.

## Known issue

If validators have no cores to spare, as when 100 share one machine, 33 that send false certificates or flood their links can
leave members without results for 20 s or more. Give each validator [its cores](../../docs/operating.md). Tests: `false_certificates_do_not_stop_commits_on_full_cores` and
`floods_do_not_stop_commits_on_full_cores`.
