# K17g: a cold network refuses work in its first second

State: open

**Who found it.** The authors, with the lab. It was part of [K17](k17-bad-lines.md).

**How it showed.** `whole-day --rate 200000`, with the seed 298509830, [failed for its first second's refusals](../whole-day.md#at-200000-a-second).

**Cause.** Every such refusal on separate machines was for `credit`. A party may have half of a new lane's credit on its way, which is 256 KiB among 100 validators and 4 MiB among four, and the first results take over a second.
Credit is part of the state and survives restarts, so only a network's first seconds are affected. More of it would also raise what liars' lanes may waste, and has not been tried.

**Test.** None in CI: it depends on the machine's speed at a national rate.
