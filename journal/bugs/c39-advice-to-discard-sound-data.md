# C39: a validator that a thief had stopped told its operator to move its sound data away

State: fixed

**How it showed.** A review of [C38](c38-second-chain-past-its-end.md) stopped a validator of the true chain with its stolen key and a quorum of the first epoch's. Its message said to move the data folder
and the proofs away. An operator who did so would have made it a validator with an empty disk, which counts among the f, for nothing. Nobody was told to replace the key.

**Cause.** The node cannot tell a second chain from a stolen key, and gave the advice for the first.

**Fix.** It says only to set a trusted checkpoint and start again. That start can tell: it names the folders to move if the chain is false, and runs if it is true. The key is then to be replaced.

**Tests.** `another_end_stops_only_a_validator_that_signed_it_with_its_present_key_on_another_chain` failed on the old message.
`a_founder_whose_second_chain_has_ended_the_epoch_stops_for_good_once_it_is_found` now takes the way out that the message gives.

**Cost.** The operator of a second chain starts the node once more.

**Review.** Both ways out were run. A validator that a thief had stopped ran with the trusted checkpoint, did not stop when it was shown the false end again, replaced its keys, and started with a later checkpoint.
Without any it still refuses, even with new keys, as the guide says. A founder on a second chain was refused again if only its data or only its proofs had been moved.
But it starts if it is given its own false end to trust, which a fellow founder on that chain would confirm. The guide now says whom to ask. The message has not changed.
