# D13: one height that no peer could supply stopped the filling of all below it

State: fixed

The filler went down one height at a time from the checkpoint above the gap, and had no other checkpoint to trust.

When no peer has the next height, it now asks each for a foothold: the highest height below that it can supply, with a proof such as a client gets. It verifies these, keeps their checkpoints,
and tries them from the highest down, so a liar's offer does not hide an honest one. It takes none once it has 1,024 stretches, since a liar that alone holds some history could offer it a height at a time.

Test: `damage_that_no_peer_can_mend_is_a_gap_and_what_lies_below_it_is_passed_on`, which failed on the old code, though at an earlier assertion. The script that first showed it now passes.
`no_false_checkpoint_or_foothold_is_taken` offers it forgeries. A foothold is trusted as a snapshot is, so a quorum of retired keys could deceive a validator that has not heard of their epoch's end.

Cost: a request for history has a new field. If the hole is a block's own record, the height above it is not passed on either, as a page needs its parent. In an epoch that has ended, a foothold
takes the checkpoints between it and that end ([K7](k7-proofs-across-a-gap.md)).

**Review.** Every checkpoint in a foothold's proof is verified before it is kept. Deceit takes more than f retired keys and a validator that has not heard of their end, which
[A6](../../docs/start/promises.md) excludes. The byte that was added to the recorded request is the encoding of `Wanted::Page`.
