# R11: `tallyrun export --once` exited with 0 although it had not caught up

State: fixed

**How it showed.** With its home cut off, it stopped ten seconds short of the chain. SIGTERM also ended `--until` with status 0.

**Cause.** It took the present from one validator's account, and a signal for success.

**Fix.** `Client::present_height` takes the highest of a quorum's verified reads, and observers do not count. A quorum has executed every certified height, so one honest validator
among any other quorum has. A signal that ends `--once` or `--until` gives status 6.

**Tests.** `the_present_height_is_not_that_of_a_home_which_is_cut_off`, `test_an_export_once_has_all_that_was_certified_although_its_home_is_cut_off` and
`test_an_export_that_is_stopped_short_of_its_height_has_not_succeeded`.

**Cost.** `--once` fails unless it reaches a quorum, or all of its list if that is shorter.

**Review.** A host that was listed twice counted twice ([R50](r50-host-counted-twice.md)). By reading, a validator that has endorsed a block answers no read from below it, as the fix supposes.
