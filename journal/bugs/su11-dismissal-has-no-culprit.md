# SU11: a member that took back its appointment voided sets, and was never kept out

State: fixed

**Found by** the tester who followed up the earlier testers' leads.

**How it showed.** It did so just after each date, and voided 25 sets of 25.

**Cause.** Only freezes, marks, settlements and spending were looked for after a refusal.

**Fix.** After `unauthorized`, the culprits are the set's members that have changed an appointment, a mandate or their key since the settler read its authority, or whose mandate has run out since.

**Test.** `a_member_that_dismisses_the_settler_for_a_moment_is_kept_out_and_nobody_else_is` in `crates/settler`.

**Cost.** An honest member that changes a mandate at that moment is tried alone for a second.
