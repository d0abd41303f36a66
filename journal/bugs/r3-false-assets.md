# R3: Unsigned lists of assets decided how much the command line paid

State: fixed

**How it showed.** `tallyrun transfer 1 NEWCO` paid 1,000,000, when all addresses led through one relay, or an expelled validator and one liar agreed.

**Cause.** The command counted addresses that gave the same list, and no signatures.

**Fix.** The list is [a proven read](../readers-memory.md#what-a-later-attack-found). Without a proof a command knows only the genesis's symbols, which never change.

**Tests.** `test_no_number_of_liars_changes_what_a_payment_in_a_new_asset_pays`, and the row `assets` of `tests/test_proven_reads.py`.

**Cost.** Each payment from the command line waits for one more certificate, and `/v1/assets` has a new form.

**Review.** By reading: every symbol comes from the genesis or the proven list, and nothing is signed without one of those.

**The first reproduction** no longer fits the formats. A copy with the list of assets in its proven form was run at aca8d14, and
the bug did not show.
