# D14: filled-in history did not serve the batches of a seat that was added within it

State: fixed

The search went downwards from a block whose cut lacked the lane, though the lane begins above. It now goes upwards.

Test: `a_stretch_serves_the_batches_of_a_seat_that_was_added_within_it`, which failed on the old code. Cost: none.

**Review.** Only read. Nothing was found.
