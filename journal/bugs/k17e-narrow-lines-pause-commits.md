# K17e: on narrow lines commits pause, and envelopes that were taken expire

State: open

**Who found it.** The authors, with the lab. It was part of [K17](k17-bad-lines.md).

**How it showed.** `narrow-uplink --seed 2470388296` let 160,082 transactions expire on four cores, and `narrow-one-uplink --seed 1561087289` had a gap of 6.2 s.

With members that sign all they have, `narrow-uplink --seed 7` on 0.5.0 let 1,660 expire on 16 idle cores, and met its other limits. With the seed 2754290798 it let 421 and 1,054 expire, and the second time left a TCP flow only 0.205 of its fair share, where 0.25 is the limit.
`narrow-curve --seed 3496102636` had a gap of 5.7 s in [one of two runs](../all-scenarios.md#release-050).

**Cause.** Views fail over the batches that were taken just before the lines shrank. The expiries are traced only in part. Of three runs of one build, the one that collapsed had 37,976 rescues, and the
others 17 and 526. That suggests the copies of [K17a](k17a-overload-feeds-itself.md), but does not show which came first.

**What was tried.** See [recovery from bad lines](../recovery-from-bad-lines.md#lines-that-are-really-full). Gaps of over 3 s remain.

**Test.** None in CI: `narrow-uplink` shows it only in some runs, even with one seed.
