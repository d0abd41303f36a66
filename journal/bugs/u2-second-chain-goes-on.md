# U2: a validator with evidence of another chain went on answering, forgot it, or did not say so

State: fixed

**Who found it.** It was a known limit. The tester of suspected losses reproduced it, and those of liars and of the operator's tools saw the third form.

**How it showed.**

1. Three of four came back from young images, and certified a payment. They found out, took a snapshot of the true chain, and gave a receipt for that payment again, also after each restart.
2. Such a chain ended its epoch under clocks that had gone back. All logged the two ends, none stopped, and a new client got a proven false balance.
3. The one validator that had a payment which the others had dropped said only `starting` or `no quorum`.

**Cause.** The finding was a property of one epoch's core, and a flag in memory. The own signature on another end counted as forgotten only by its date. And blocks that did not fit were dropped unread.

**Fix.**

- A fork is noted in the data folder, with the own block that the other chain lacks. The validator then answers nobody, endorses nothing, and says why.
- The core reads a page that parts from its committed block. If QCs in consecutive views or a state certificate commit it, that is a fork. So is a certificate for another block at a height that was executed.
- A validator lists the ends of an epoch that it may have endorsed. Another end that bears its present key, and is not on that list, stops it whatever its date.
- A proof from the store is given only if its hashes hold.

**Why no liar and no retired key can use this.** Each kind of evidence takes a quorum's signatures on a conflict, which f liars cannot get. A QC alone does not count, since its block can be abandoned. The first plan, a note that stays for good,
failed on retired keys: they could show a rival to a validator that was away when their epoch ended. So the note goes once the true end proves the own block. Until that end arrives the validator is behind, and should not answer anyway.
The list is written only by a process that had caught up before the epoch was ending. An earlier one may have endorsed a closing block that was abandoned, to which retired keys can add the rest.

To take no snapshot at all after a fork was the other first plan. It would have left such a validator stuck among peers that prune.

**What cannot be mended.** A validator of a second chain that did not sign the true end, or has a new key since, only logs the two ends. All that it sees is one peer, and an end that a quorum of retired keys has signed.
One liar with those keys can show a validator of the true chain the same bytes, so any rule that stopped the first would stop the second. At least f+1 signers do stop, so the rest certify nothing new, unless their chain no longer needs those.

**What is left.** A validator that takes a snapshot off a false chain before it has any evidence can repeat what that chain certified, until it has the checkpoints between. One whose chain is the longer sees no rival until the other passes it.

**Tests.** `forks.rs`, two of the three in `transcripts/rival_chain.rs`, and `a_later_end_stops_a_validator_that_knows_it_did_not_sign_that_on_its_own_chain` fail with the fix taken out. The third, and
`an_end_is_ruled_out_only_by_a_process_that_has_seen_all_that_were_endorsed`, show what must stop nobody. The older test of rival ends forges with a present key what the validator "may have endorsed", so it now deletes the list first.

**Cost.** A small file for each epoch. A validator that has seen a fork stays silent until an operator acts or the epoch ends on its chain, even if the operators choose that chain.
