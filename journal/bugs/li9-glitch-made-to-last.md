# LI9: one faulty validator made a glitch of the clocks last

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** It dated its blocks 1.1 s ahead. The honest clocks then jumped by 50 minutes for 4 s, and block time stayed 2,988 s ahead.

**Cause.** A jump of any size was believed if the last block with a QC was more than `max_skew_ms` ahead of the old time. The two faster honest voters gave such a QC, and the slowest then tipped the others.

**Fix.** Within what a faulty leader can reach, which is twice the skew and a small jump, the old time moves up only to that block's less the skew. An honest clock was there, so the steps cannot add up. The first version did so at any distance, and failed the two tests of slow clocks that are put right.

**Test.** `a_block_that_is_a_little_ahead_is_evidence_for_no_more_than_that`.
