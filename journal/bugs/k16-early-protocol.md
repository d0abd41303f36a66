# K16: a flood could keep a validator from an epoch's proof, and a protocol that was raised early let liars stop the chain

State: fixed

**The flood.** A validator that had missed a change of its keys could only ask for the proof. If it dialled from another address than its seat's, more than 64 hosts could
crowd it out of every peer's port. The others now [hand their proofs](c1-second-chain.md) to a seat that they have no link with, so it need not get through to anybody.
`newcomers_hand_their_proofs_to_a_founder_whose_key_is_as_old_as_its_disk` shows that with a node that can ask nobody. We ran no flood against it. One that also fills the
node's own port can still delay it, if every validator that knows the proof dials from an address that the node does not know.

**The protocol.** The ledger let the governors raise the version once n-f validators had declared it. The others then halted, so those who had declared it falsely could stop the chain.

**Fix.** Every validator of the next epoch must have declared it. Then only liars halt, and they are among the f anyway. We had [feared](../governance.md#declarations-that-are-lies) that this gives each liar a veto.
It does not, because the governors can take a holdout's vote, even in the same epoch. If k of the f faulty validators lose theirs, the other n-k still withstand f-k.

**Tests.** `the_protocol_does_not_rise_while_one_liar_could_then_stop_the_chain` was an expected failure, and now also passes over the holdout. Three tests relied on the old rule.
The one of the rule itself follows the new one. In the runbook's, the validator that is down loses its vote first. In `scenarios/upgrade.toml` the one that is to halt declares falsely.

**Cost.** A rule of the ledger has changed. While a validator is down, an upgrade takes one more decision. A validator that takes its declaration back after the decision
blocks other changes to that epoch, but for its own removal, in the second or two until the epoch ends. If it is honest and has gone back to the old release, it still halts.

**Review.** The small `upgrade` and the runbook's test pass. The argument about holdouts covers faulty ones only. To take the votes of honest validators that are slow lowers f
and leaves every liar in place, which risks a fork where the old rule risked a halt. [The guide](../../docs/operate/upgrading.md#the-governors-raise-the-protocol-version) now says so.
The test fails with the old rule put back.
