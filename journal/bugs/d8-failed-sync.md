# D8: after a failed sync under `results/` or `backfill/` the validator stayed healthy, and saved nothing more

State: fixed

A log rightly never trusts a sync again after one has failed, but only the chain's thread stopped on that. The others logged it and went on. A stretch also counted heights as held before they were saved.

The folder now keeps the first failed sync of any log, and the `disk` thread stops the validator on it within a quarter of a second. A stretch shows a height only once it is durable.

Tests, which both failed on the old code: `a_failed_sync_of_the_results_stops_the_validator` and `heights_that_found_no_space_are_not_counted_as_held_until_they_are_saved`.
In the script that first showed it the validator now stops in both cases.

Cost: it stops where it used to carry on, as the manual always said that it would.

**Review.** Read for syncs whose failure nobody sees; none was found.
