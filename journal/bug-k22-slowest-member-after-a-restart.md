# K22: after a second restart of all, the slowest member waits over 5 s for its first commit

State: open

**How it showed.** In `restart-all` with 16 validators, on 32 idle cores at 997a10b, with the seeds 3911019060, 1194076612 and
1658433081. After the first restart the slowest member had a commit within 2.8 s. After the second, 25 s later, it took 5,199,
6,066 and 5,203 ms. Nothing was lost and no answer was wrong.

**Cause.** Not established. The lab used to report [the first member](bug-f6-kind-figures.md), which at 732dbe8 took 2.5 s after
the second restart. The worst member's p99 was 5.8 to 6.0 s then, and is 6.0 to 6.5 s now. So most of the wait seems to be old,
and only newly measured. There are two leads. The validators have more blocks to replay the second time. And a client avoids a
validator for twice as long after each failure within two minutes.

**Fix.** None has been tried.

**Tests.** It has none in CI. The scenario shows it, at its default size.

## Known issue

If all validators restart twice within a minute, some members have waited 5 to 6 s for their first commit after the second time.
They get it without doing anything. `tallyrun-lab run scenarios/restart-all.toml` shows it on an idle machine; it has no test in
CI yet.
