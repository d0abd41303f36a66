# R80: `govern change-validators --add` exited with 1 after it had sent a declaration

State: fixed

**How it showed.** By reading every exit. The command sends each newcomer's declaration first. If that got no verdict, a later newcomer was not ready, or the governor's key was missing, it exited with 1. No asset moves by a declaration.

**Cause.** Asking and sending were one loop, which ran before the keys were read.

**Fix.** It asks all newcomers and reads the keys before it sends. A declaration without a verdict exits with 6, and says that the decision was not sent.

**Tests.** `a_declaration_that_was_sent_in_vain_is_not_called_nothing`, which fails with the status put back.

**Cost.** None.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
