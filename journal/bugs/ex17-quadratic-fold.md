# EX17: Folding a member's part can take quadratic time

State: fixed

**Found by** the tester of the export, as a lead.

**How it showed.** After `VACUUM ANALYZE` of an empty part, 60,000 new holdings took 18.7 s, with 60,001 scans of `folded`.

**Cause.** A scan of an empty table costs nothing when the plan is made, but the fold itself fills the table.

**Fix.** Scans are off while `folded` is under 64 KiB, and the fold looks up each account of a part by a subquery. The same case takes 2.9 s, in one run on four shared cores.

The first try turned scans off always, and was not done after 200 s. The planner expects few postings at heights that its statistics have not seen, so it paired each with every account.
That plan had been open to it before too, which is why the join is gone.

**Test.** `test_the_balances_of_a_part_that_was_empty_are_not_read_for_each_new_one` in `tests/test_export_contents.py`.

**Cost.** None known.
