# FI116: One validator hid a part from a confirmation

State: fixed

**How it showed.** An export began at a snapshot after a part had settled. A validator understated the member's number of notices, so `iso advices` saw the trade fall due and not the part. The confirmation of the rest lacked `PARC` and `PrevslySttldQty`, and voiced no doubt.

**Cause.** The search for earlier parts ended at one validator's count.

**Fix.** It takes the count on which f+1 agree.

**Test.** `test_one_validator_cannot_hide_a_part_that_settled_before_the_snapshot` in `tests/test_partial_exports.py`. It fails with 0.4.1.
