# D6: one flipped bit in a segment's opening made nearly all history unreadable, and stopped retention

State: fixed

The binary search over openings gave up at a damaged one, and every search begins at the middle. Pruning read each opening too.

Both now step to the next sound opening. A damaged one costs the heights of the segment that it lists, and those are filled in again ([D16](d16-damage-unreported.md)).

Test: `a_damaged_opening_fails_only_its_own_heights_and_retention_goes_on`, which failed on the old code. Cost: none.

**Review.** A damaged opening still cost all history below an earlier gap ([D19](d19-history-below-a-gap.md)).
