# D19: one flipped bit took all history below an earlier gap out of service

State: fixed

A review of [D6](d6-damaged-opening.md)'s fix found it. A start finds the ranges of heights in a log from the latest down, and gave up at the first damaged opening or record that it met.
All earlier ranges then counted as missing. They were refused to clients, and no foothold was offered in them, although they were sound and may have been the only copy.

The search now passes over whatever it cannot read.

Test: `damage_takes_no_heights_out_of_service_that_lie_below_a_gap_and_are_sound`, in which one bit cost 100 of 260 heights before the fix. Cost: none.

**Review.** A reading of the fix found nothing.
