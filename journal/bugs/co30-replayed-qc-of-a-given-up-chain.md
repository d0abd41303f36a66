# CO30: a liar can stop the chosen chain with a QC of the one that was given up

State: open

**Who found it.** The tester of the later fixes of the validator, by reading.

**How it shows.** After the runbook for a second chain, one message with a QC of the other chain makes a validator leave its view, and wait for that block. This works until the chosen chain has passed that view, or ended its epoch.
With the blocks too, it says `FORKED` again. Nothing is lost: `tallyrun choose-chain` brings it back. It was shown on the core alone, and not on processes.

**Cause.** Both chains have true QCs of one epoch, and nothing in a QC says which it is of. It takes a fork, and so more than f faults, to get there.

| Option | Why not |
|---|---|
| Remember the QCs that were given up (on paper) | A survivor has heard one of thousands, or none |
| Take no QC before its block until the epoch ends (on paper) | Rule 6 counts on the QCs in the answers to a probe, so a restart could fork the chosen chain |
| Go on from a view beyond the other chain's (on paper) | Only a QC or a TC begins a view, and nobody knows how far the other got |
| Sign under a new name after the choice (on paper) | See below |

**Why it stays in protocol 3.** Only a new name would tell the QCs apart, and all validators and clients must agree on it. An epoch is such a name, and the runbook ends the epoch at once, which narrows the bug to those minutes.
To get one without a commit, each operator's word would have to change what a validator signs under. One mistaken command could then make it vote twice in a view, so a rare loss of time after a fork would be traded for a new way to fork.

**Test.** `the_qc_of_a_chain_that_was_given_up_does_not_stop_the_chosen_one`, which is expected to fail.
