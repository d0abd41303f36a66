# OP21: a doubt from a first upgrade stopped the second

State: fixed

**Who found it.** The tester of the operator's tools.

**How it showed.** The stop for an upgrade from 0.3.0 lasted too long, so all were in doubt, and went back to 0.3.1. At the next upgrade, which took a second, all were in doubt again.

**Cause.** The doubt stays in the file `ORIGIN`, which 0.3.1 does not know.

**Fix.** The runbook for the way back deletes that file once the validator is healthy. The validator cannot drop the note by itself:
recent blocks beside it are just what a peer can give to one that is rightly in doubt.

**Test.** `test_the_runbook_leaves_no_doubt_of_a_first_upgrade_to_the_second` takes that step from the runbook, and fails without it. It writes the note of a stop of two hours itself.
