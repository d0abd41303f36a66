# K3: a validator with an empty disk believed whoever first showed it an end of an old epoch

State: fixed

**How it showed.** A liar with a quorum of the first epoch's keys answered before the honest did. The validator stayed in an invented
epoch for good, and its operator had no way to give it the true one.

**Cause.** The ends that it had known were on the lost disk, and the config had nothing like a client's trusted checkpoint.

**Fix.** The ends are [kept with the key](c1-second-chain.md), so a lost disk forgets none. For a newcomer, or a key from an old backup, the config takes a
`trusted_checkpoint`. The node then starts only once it has epochs that lead there, and says which folders to move away if it had believed others. A node that has
neither is like a client that has only the genesis, and a quorum of retired keys can deceive it (A6).

**Tests.** `crates/node/tests/validator/trusted.rs`, and `a_founder_with_a_trusted_checkpoint_does_not_start_before_it_has_the_way_there`.

**Cost.** With a checkpoint that it has not reached, a node opens no port until a peer in its config answers.

**What we did not do.** To wait for more than f answers needs an f, and which epoch's that is, is the very question.

**Review.** A review read the search for the trusted checkpoint, and found no way past it. It ran no new attack. A node that was down when an epoch ended needs a checkpoint as much as one that has lost its proofs.
