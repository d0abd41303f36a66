# FI74: A waiver lifts a stop that overtakes it

State: fixed, in protocol 3

**Who found it.** The developer who mended [FI1](fi1-a-request-lifted-a-stop.md).

**How it shows.** `waive`, a row or a sese.020 finds no stop, and signs a waiver. Another desk of the same member stops the trade, and that commits first. The waiver replaces the stop, so the trade can settle.

**Cause.** A side has one mark, and a `Waive` cannot say which mark it expects to replace.

**Fix.** A waiver that replaces a stop leaves the side [withheld](../once.md), so nothing settles until the member releases it.

No look by a client can close the gap. These were weighed against the rules of protocol 2, and none was built.

| Option | Verdict |
|---|---|
| Link a stop before the waiver, which fails as `already_marked` over another stop | A side's mark changes only once in a block, so the group would always fail |
| Always give `last` | It fails unless the counterparty has a mark, so nobody could ask first |
| Always stop | One member could block a trade by merely asking to cancel it |
| Read the notices afterwards, and stop again | A settler can act in between, and the command may be killed |
| A waiver that fails over a stop | It mends it, and needs a protocol 3 |

**Test.** `test_a_waiver_that_a_stop_overtakes_lets_nothing_settle` in `tests/test_premises.py`, and `a_waiver_that_replaces_a_stop_leaves_the_side_withheld_from_protocol_3_on`.
