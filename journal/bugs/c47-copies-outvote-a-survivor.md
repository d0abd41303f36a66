# C47: old copies outvoted a survivor, and dropped a confirmed payment

State: fixed

**How it showed.** Of four validators, one was down while a payment was certified. Then the other three stopped, and two of them were restored from older copies. Those two and the one that had been down started first, and went on, healthy, from before the payment.
The fourth still had it on its disk. No epoch had changed. We had filed this as a limit, and the runbook prescribed an order of starting.

**Cause.** An old copy answered other validators' starts with the past. Only an empty folder knew that it had forgotten.

**Fix.** By [rule 12](../disks-in-doubt.md) a copy answers only once f+1 others have answered it. Any f+1 survivors include one that voted for the last commit. With fewer, the copies wait for a person.

**Tests.** `old_copies_do_not_outvote_a_survivor_that_starts_late` fails without the rule. `test_no_payment_is_lost_with_one_two_or_three_of_four_disks` now starts all restored machines at once, and the schedule `doubts` plays the case under load.

**Cost.** That of the rule. Images that are less than an hour old are not in doubt, so the runbook still has them start last.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#c15-and-c49-rule-12).
