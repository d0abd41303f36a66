# K17g: a cold network refuses work in its first second

State: open

**Who found it.** The authors, with the lab. It was part of [K17](k17-bad-lines.md).

**How it showed.** `whole-day --rate 200000`, with the seed 298509830, [failed for its first second's refusals](../whole-day.md#at-200000-a-second).

**Cause.** Not traced beyond that page, and no fix has been tried.

**Test.** None in CI: it depends on the machine's speed at a national rate.
