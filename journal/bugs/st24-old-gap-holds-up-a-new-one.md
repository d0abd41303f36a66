# ST24: While an old gap is being filled, a newer one gets nothing

State: fixed

**Who found it.** The tester of disks.

**How it showed.** A new disk that was filling in history was paused, and came back by a snapshot. Two horizons later it still said `unknown` of envelopes from its absence.

**Cause.** The filler stayed with a gap until that was closed. New gaps, the daily reading and damaged blocks that execution needed all waited.

**Fix.** A gap is filled in turns of 2 s, and the thread does a whole round between two.

- Simply returning would drop the pages on their way, which peers have paid for from their budgets. So a turn ends by reading those, and asks for no more.
- The first try ended a turn at the lowest height that had been asked for. The test still failed: after a page of empty blocks, three requests spanned the whole gap. Now it ends at the first height that no page on its way begins with.
- What is known of the sources outlasts a turn, or each turn would give every liar a new share of the time.
- Liars can draw out the work between two turns, so a turn lasts as long as that took, up to a minute.
- A gap that is being filled does not count as checked for another chain, nor as one that peers lack.

**Test.** `the_filling_of_a_long_gap_holds_up_neither_health_nor_the_mending_of_later_heights`.

**Cost.** The pipeline of pages runs empty once in each turn. What that takes from the speed of filling has not been measured.
