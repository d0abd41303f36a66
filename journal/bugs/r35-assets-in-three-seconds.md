# R35: A command waited only 3 s for the list of assets, whatever `--timeout` said

State: fixed

**How it showed.** The README admitted it: with slow or silent validators, no payment in an asset from after the genesis could be made.

**Cause.** One short wait served both the commands that can do without the list and those that cannot.

**Fix.** If the user's words, or a row of a bulk file, name a symbol that the genesis lacks, the command asks again for as long as `--timeout`.

**Test.** `test_a_payment_in_a_new_asset_waits_for_the_list_as_long_as_for_any_answer`.

**Cost.** While the network is away, a mistyped symbol is reported only after that time.

**Review.** By reading: a symbol of the genesis cannot be taken by a later asset, so the short wait never picks another asset than the long one would.
