# L8: a stolen validator's key could have a seat again

State: fixed

**How it showed.** A thief replaced a seat's keys, and the governors expelled the seat. An observer was then admitted with the
stolen keys.

**Cause.** `check_keys` knew only the latest keys of each seat.

**Fix.** The state keeps the hash of every identity key and voting key that a seat has replaced. No seat can have one again, not
even the one that gave it up.

**Tests.** `a_stolen_key_never_returns_although_the_thief_replaced_it_before_the_expulsion` and
`a_seat_cannot_go_back_to_keys_that_it_has_given_up`. Both failed before the fix.

**Cost.** The state root and the snapshot's format have changed. Each replacement adds 64 bytes for good, and a seat can make
about twelve a year.

**Review.** `model.rs` keeps its own list of retired keys, through failed groups, undone blocks and snapshots, and found no difference. By reading, the size that a
snapshot's manifest allows counts that list. A retired key can still become a party's or a governor's, which nothing promises otherwise.
