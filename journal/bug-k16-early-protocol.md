# K16: a flood could keep a validator from an epoch's proof, and a protocol that is raised early lets liars stop the chain

State: open, in part

**The flood.** A validator that had missed a change of its keys could only ask for the proof. If it dialled from another address than its seat's, more than 64 hosts could
crowd it out of every peer's port. The others now [hand their proofs](bug-c1-second-chain.md) to a seat that they have no link with, so it need not get through to anybody.
`newcomers_hand_their_proofs_to_a_founder_whose_key_is_as_old_as_its_disk` shows that with a node that can ask nobody. We ran no flood against it. One that also fills the
node's own port can still delay it, if every validator that knows the proof dials from an address that the node does not know.

**The protocol.** The ledger lets the governors raise the version once n-f validators have declared it. The others then halt, so those who declared it falsely can stop the chain. To ask for
all n would give every liar a veto on the release that mends its attack ([more](governance.md)). We tried no other rule.

## Known issue

If the governors raise the protocol version before every validator has declared it, the rest halt, and one liar among the others can be enough to stop the ledger until they are upgraded. No answer is
wrong. Wait until `tallyrun status` names nobody as not ready. The test is `the_protocol_does_not_rise_while_one_liar_could_then_stop_the_chain`.
