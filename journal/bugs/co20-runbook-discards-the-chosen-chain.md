# CO20: the runbook for a second chain could discard the chosen chain

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** The survivor returned while the second chain had a later view, but was still shorter. Nobody said `FORKED`. Its folder then failed `audit --backup`, and without it the old copies began a third chain.

**Cause.** It stored the rival's QC over its own, but saw a rival only at the height after its own. And only a core that saw one could take that QC back, if it had not been restarted in between.

**Fix.**

- `tallyrun choose-chain` takes the place of deleting notes and leaving folders out. The log still has the QCs that were replaced, so it stores the highest of them whose blocks and batches are all held.
  What it forgets may have been of its own chain, so the folder then counts as a copy.

| Option | Why not |
|---|---|
| Only notice the shorter chain (on paper) | A survivor that hears the QC and is stopped, or whose peers are, never sees a block of it. That is [CO9](co9-rivals-qc-without-its-blocks.md) |
| Go back to the QC of the last committed block (on paper) | By rule 7 a result can be certified above that block |
| Store no QC before its block (on paper) | A starting validator's timeouts name it |
| Give up a QC whose block never comes (on paper) | The block may have committed on disks that are only cut off |
| Also take a QC of a later view, on a block that is no higher, for a fork | Built, and undone. Its second reader showed that the proof covers only a block that committed directly. One that committed as an ancestor can have a sibling with a later QC, and with that one liar stopped an honest validator for good, in 3 of 3 runs |
| **An operator's word** | Chosen |

**Tests.** `test_a_survivor_that_has_met_a_second_chain_goes_on_with_its_own_once_that_is_chosen`.

**Cost.** A command that, like `confirm`, can start a second chain if it is used falsely. No rule of voting or committing has changed.

**What is left.** A survivor says `FORKED` only once the other chain has passed its height. See also [CO30](co30-replayed-qc-of-a-given-up-chain.md).
