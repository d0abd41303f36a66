# CO20: the runbook for a second chain can discard the chosen chain

State: open

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** The survivor returned while the second chain had a later view, but was still shorter. Nobody said `FORKED`. Its folder then failed `audit --backup`, and without it the old copies began a third chain.

**Cause.** It stores the rival's QC, but sees a rival only at the height after its own. The runbook now says to stop there, so that chain still cannot go on.

**Why it is open.** No fix has been tried.

**Test.** [`co20_runbook_discards_the_chosen_chain.py`](../../tests/known-bugs/co20_runbook_discards_the_chosen_chain.py), which is expected to fail.
