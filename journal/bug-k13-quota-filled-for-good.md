# K13: a thief can fill a member's quota of instructions for good

State: open

**How it showed.** Instructions that are valid for ever still fill the quota ten years after they have settled or been cancelled.

**Cause.** Neither `valid_until` nor `send_by` has an upper bound, and an ended instruction counts until the earlier of them.

**Fix.** None has been tried yet. The plan is to refuse an instruction whose last arrival is more than a month ahead, with an
outcome of its own.

**Tests.** `a_thief_cannot_fill_a_quota_of_instructions_for_good` is expected to fail.

## Known issue

The thief of a member's key can fill its quota with instructions that are valid for ever, and cancelling them gives no room back.
The governors must then raise the quota. Test: `a_thief_cannot_fill_a_quota_of_instructions_for_good`.
