# U15: on few cores, accepted envelopes were left without a proof

State: open

**Who found it.** The authors, with the lab.

**How it showed.** At 602d31b, `burst` and `bad-day` ended with accepted envelopes that had no proof, [on four cores each](../all-scenarios.md). The seeds were not recorded.

**Cause.** Not traced. [RE3](sr3-new-payments-wait-behind-expired-ones.md) may have been one. On 16 idle cores `bad-day` has since met its limits with three seeds.

**Test.** None of its own. [K14](k14-flooding-liars.md)'s show the same lack of results on full cores, with liars as the load.
