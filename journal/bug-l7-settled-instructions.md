# L7: instructions that have settled use up their member's quota until their validity ends

State: open, in part

**How it showed.** With a quota of 1,000 and a validity of a day, a member settled 1,000 trades and got `instructions_quota` for
the next 500.

**Cause.** The ledger must remember an ended instruction for as long as a repeat could arrive, and counts it meanwhile.

**Fix.** Since 150b927 an instruction can have a `send_by`, and is remembered only until then. Without one nothing has changed.
What is left to try is a second and larger quota for ended instructions, which need only 50 bytes or so. No quota lasts a day at
3,000 a second without `send_by`, since that is 259 million records.

**Tests.** `instructions_that_have_settled_give_their_room_back` is expected to fail.

## Known issue

An instruction without a `send_by` counts against its member's quota until its validity ends, even after it has settled, so a busy
member gets `instructions_quota`. Give each instruction a `send_by`. Test: `instructions_that_have_settled_give_their_room_back`.
