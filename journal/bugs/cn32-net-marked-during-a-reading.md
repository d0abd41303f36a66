# CN32: `--funding` feigns a need, and calls it exact

State: fixed

**Who found it.** The tester of the fix of [CN31](cn31-trades-in-every-reading.md), which brought it.

**How it showed.** During one reading a net's stop was withdrawn, and the net was then booked into.

**Cause.** Only the growth up to an obligation's first notice was counted, so a notice hid the second list.

**Fix.** Each notice, and the second list, is compared with the sight before it. The growth counts for the accounts that were read in between. The member's page had the same mistake.

**Test.** `test_a_net_that_is_marked_and_booked_into_during_a_reading_feigns_no_need` in `tests/test_funding_and_postings.py`, and for the page `test_nor_does_a_net_that_is_marked_and_booked_into_meanwhile`. Both fail without the fix.
