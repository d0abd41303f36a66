# R13: The export named a party as the signer of a key that it had given up

State: fixed

**How it showed.** After party 7 had replaced its key, `signers` still showed 7 for transactions that the old key had signed.

**Cause.** The view took the key's last holder, whether or not that still held it.

**Fix.** The party is NULL if it had a later key for the same purpose by then.

**Test.** `test_an_export_names_no_party_for_a_key_that_it_has_given_up`.

**Cost.** The format is 9, since views are made only at the opening.

**Review.** By reading: a key is given up only by a later one for the same purpose, and the export writes a row for each of those.
