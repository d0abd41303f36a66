# R63: `tallyrun instruct` could reckon a validity from now without the governors' offset

State: fixed

**How it showed.** The governors had set the clock an hour ahead. A command that had not seen that epoch, and got no list of assets within 3 s, gave `--valid-until 1h` an end that lay an hour too early.
Its envelope was dated rightly, so the ledger would have taken it. After the offset has been lowered, the same mistake would keep an instruction alive for too long.

**Cause.** The validity was worked out before the command read the account, and it was that read which showed it the new epoch.

**Fix.** It is worked out after that read. `upkeep grant-mandate --until` was read too: it dates the mandate and the envelope by the same offset, so with one that is wrong by over a minute or two the envelope is refused.

**Test.** `test_a_validity_from_now_has_the_offset_although_the_assets_could_not_be_read`, which failed before.

**Cost.** None.

**Review.** Run with the clock an hour ahead and no list of assets. The default validity of a day has the offset too. A mandate's draft lacks it in both its end and its expiry, as said above,
so it has expired before it is sent. Bulk files take only absolute times. Nothing new was found.
