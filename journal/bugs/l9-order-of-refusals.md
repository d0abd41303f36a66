# L9: `replace_credentials` answered `too_soon` where the table says `key_in_use`

State: fixed

**How it showed.** A validator that had just replaced its credentials named another seat's keys, and got `too_soon`. The page on
epochs also said that a seat cannot have a party's name, which it can.

**Cause.** Two checks were in the wrong order.

**Fix.** They are swapped, and the sentence is put right.

**Tests.** `a_key_in_use_comes_before_too_soon`, which failed before the fix.

**Cost.** An outcome has changed, for a transaction that failed already.

**Review.** `model.rs` has the new order, and found no difference. It takes the order of the other refusals of a change of epoch from the code, since the table has them in one row.
