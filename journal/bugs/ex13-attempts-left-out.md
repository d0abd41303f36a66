# EX13: A member's export omits some failed attempts

State: fixed

**Found by** the tester of the export.

**How it showed.** A counterparty's signed attempts that got `instructions_quota`, `validity_ended` or `too_far_ahead` were missing from the member's part.

**Cause.** The part took an attempt for genuine only if its outcome was in a list of those that the ledger gives after it has checked the signature. The list was short, and no list can have `unknown_account`, which comes before that check.

**Fix.** The part follows every party's signing key, and takes an attempt that this key has signed, as the view `instructions` does. A venue's trades still go by their outcome, and now include `instructions_quota` and `too_far_ahead`.

**Test.** `test_a_part_has_the_counterpartys_first_attempt_whatever_it_failed_for` in `tests/test_export_contents.py`.

**Cost.** One key in memory for each party. What an earlier release left out stays out, until the part is exported anew.
