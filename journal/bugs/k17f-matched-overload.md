# K17f: at twice the matched rate, little over half as many trades settle

State: open

**Who found it.** The authors, with the lab. It was part of [K17](k17-bad-lines.md).

**How it showed.** `peak --matched --rate 760000`, and `matched-overload --seed 1388973536`, settled 0.54 to 0.60 of the peak.

**Cause.** Waiting envelopes expire, and a side settles nothing without the other. [The measurements and attempts](../matched-overload.md#on-32-quiet-cores).

**What has changed.** [The window](../window.md) has ended the collapse, and nothing expires. With [steady shares](../steady-shares.md), about 95% of the peak settles. [A cold start is now waited out.](../steady-shares.md#a-cold-start-is-no-overload) But `lines-overload` can still turn work back at its usual load after an overload, `execution-overload` does so before one in some runs, and `plain-overload` has a p99 of 3.9 to 4.8 s.
With [release 0.5.0](../all-scenarios.md#the-overloads), both matched scenarios miss their limits on settled trades in some runs.

**Test.** None in CI: it is a ratio of speeds on 32 quiet cores.
