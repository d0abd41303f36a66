# ST23: One failed write fails health for the whole of a long filling

State: fixed

**Who found it.** The tester of disks.

**How it showed.** A new disk was full for a second while it filled in history. It then said `cannot fill in history` for as long as it went on filling. No release had this.

**Cause.** Health was reported after each round of mending, and a round lasted until the gap was closed.

**Fix.** The turns of [ST24](st24-old-gap-holds-up-a-new-one.md). A failed write below a hole, which was not reported at all, now is.

**Test.** `the_filling_of_a_long_gap_holds_up_neither_health_nor_the_mending_of_later_heights`.

**Cost.** That of ST24.
