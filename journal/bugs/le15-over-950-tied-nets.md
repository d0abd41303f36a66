# LE15: a loss without parts never settles beside over 950 gains

State: fixed

**Who found it.** The tester of the ledger and the settler.

**How it showed.** One large loss that left one share to deliver, and 1,000 small gains, all funded, stayed due. With 900 gains all settled in 2 s.

**Cause.** That loss is the house's cover, so its set must pay all that the house owes the member, and a set has at most 950 legs.

**Why no settler can close it.** Take the first set that settles. Without the loss it pays gains, and raises the member's debt. With the loss, which has no parts, it has room for 999 gains at most, and leaves the house in debt for the rest.
The settler promises to do neither.

| Option, by reasoning | |
|---|---|
| Sets of the ledger's 1,000 legs, for a settler with few keys | It moves the edge from 949 gains to 999 |
| Several sets in one linked group | An envelope has work for about 1,000 legs in all |
| Let the loss go first, if the house has the funds for the rest | The settler does not know who the house is. A member with one large gain and 2,000 small losses would show the funds, collect, and fail half of the losses. That trades a wait for a wrong payment |

Both members can consent to that order: a `settle` of the loss by hand frees the rest.

**Fix.** [A line](../../docs/connect/clearing.md#lines-and-cover) binds only the member, and `--trust` names the house, so the loss goes first and alone. Without a line, over 950 due nets of two members are [a limit](../../docs/start/limits.md), and the settler's log names them.

**Tests.** `any_number_of_funded_gains_settle_beside_a_loss_that_has_no_parts`, and `test_a_thousand_gains_settle_beside_a_loss_that_has_no_parts` in `tests/test_house.py`.
