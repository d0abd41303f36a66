# FI40: `entitlements --same` paid a named dividend's claims again

State: fixed

**Who found it.** The tester of the second fixes of files.

**How it showed.** A dividend was written with `--event`, and then again with `--same` and no name. A claim of 50.00 USD paid 100.00.

**Cause.** `--same` skipped the search for a namesake, although claims keep their ids only if the name is the same too.

**Fix.** Only `--another` skips it. To repeat an unnamed dividend beside a named twin, give both flags.

**Test.** `test_a_dividend_is_not_written_both_with_and_without_a_name`.
