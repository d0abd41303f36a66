# D20: a stretch that had lost its first file and its `MARK` claimed heights that it could not give

State: fixed

Random mixtures of faults found it. The new mark began at the first file that was left, so the heights before it read as pruned and not as damaged. They stayed out of
`tallyrun_missing_heights` and were never fetched again. If the index had to be rebuilt as well, the validator did not start.

Retention never takes a part of a stretch, so those heights now count as damaged.

Tests, which both failed before the fix: `a_stretch_that_has_lost_its_first_file_and_its_mark_claims_only_the_rest` and `no_mixture_of_faults_makes_a_false_claim_or_stops_a_start`.
The second failed for 15 of 1,500 seeds. With more kinds of fault it now passes 600, of which CI runs 70. Cost: none.

**Review.** A run of 2,500 seeds found two more starts that failed as *pruned*, where a last segment referred to a record in a lost file and the mark had been written anew.
That record now counts as damaged too, and the test has both seeds.

**Review.** A reading of the fix found nothing.
