# K20: results take more than 2 s while a third are silent or lie

State: open

**How it showed.** In forecasts with 31 validators the worst member's p99 is 2.7 s when a third are killed, 3.4 s with leaders
that propose at the last moment, 6.3 s if those also sit on envelopes, and 7.5 s with leaders that conceal their QCs.

**Cause.** Each dead leader costs a round of timeouts, and a slow one may take as long as an honest one far away.
[Liars](../liars.md) and [the rules of liveness](../rules-of-liveness.md) have the figures for each kind.

**Fix.** [Deputies](../deputies.md) mend it for the dead. For slow leaders, [terms](../terms.md) and [overlapping views](../overlapping-views.md) were tried, and lost. [The roster](../roster.md) turns their lasting delay into one burst. [Trials and outpacing](../one-lead.md#trials) shorten a member's search for an honest lead.

With [release 0.5.0](../all-scenarios.md#release-050), some kinds in `liars` miss its limit of 2.5 s in some runs. The run lasts only a minute, so one burst decides its p99.

**Tests.** Two `forecast-` runs in `.ci/seeds`, which are as short as that burst, are expected to fail. So are `a_congestion_makes_no_batch_wait_longer`, and
`a_payment_that_builds_an_accounts_first_tree_allocates_no_more_than_its_work_pays_for`, for two ways in which liars and their members slow the others.

## Known issue

When a third of the validators begin to lie, the slowest results take 2 to 13 s for some seconds, until the roster has evicted those who have seats. Liars that
stay within its thresholds can keep them at 1.7 s, and [in one forecast](../roster.md#the-releases-forecasts) at 2.3 s. Below 16 validators and before protocol 3 there is no roster, and they take 2 to 8 s for as long as the liars like. The governors can [see slow leaders](../../docs/operate/operating.md#slow-leaders), and remove them. [The
figures](../../docs/reference/performance.md#where-it-is-slower-than-promised) list each case. Tests: the `forecast-` runs in `.ci/seeds`.
