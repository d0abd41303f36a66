# D17: a liar can leave the QCs out of the history that a validator fills in

State: open

No hash covers a block's QC, and a page may come without any. A peer that replays is sent up to 384 blocks at a time, and needs a QC on the last.

Demanding a QC for each height would refuse honest peers: one that caught up holds a QC only for the last block of each answer, and none in an epoch that had ended. Refusing long runs without one
would not do either, since a run spans the pages of several peers, and a liar could keep just those QCs at which no answer can end. A mend needs replay to prove old blocks by their checkpoints. Neither was built.

**Review.** The test fails for its reason: more than 384 heights in a row are taken without a QC. It does not run the replay that then fails,
so a mend on the replay's side must replace it.

## Known issue

A liar that supplies history to a validator that is filling a gap can leave out the blocks' QCs. Clients and audits do not need those, but a peer cannot replay those heights from that validator, and
uses another or takes a snapshot by itself. `a_liar_cannot_leave_out_the_qcs_that_a_replay_needs` shows it.
