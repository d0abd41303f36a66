# W10: A party named by digits was taken for another

State: fixed

**Found by** using release 0.4.1 as a broker would.

**How it showed.** A party could be named `123`. Commands read those digits as an id, so they did not find it, or found another party.

**Cause.** Names and ids share one argument, and nothing kept them apart.

**Fix.** The ceremony and `govern admit-party` refuse such a name, and under protocol 3 the ledger gives `numeric_name`. Where the genesis has one, the bare digits are refused, and the user writes `id:123` or `name:123`.

**Test.** `a_new_party_cannot_be_named_by_digits_alone`, `from_protocol_3_on_no_new_party_is_named_by_digits_alone` and `digits_that_are_another_partys_name_must_say_which_they_mean`.

**Cost.** A party that was admitted with such a name after the genesis is noticed only by a command that has read the later names. Otherwise every id would need an answer from f+1 validators, and no draft could be written offline.
