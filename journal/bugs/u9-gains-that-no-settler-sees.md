# U9: a member can collect a gain, and fail a loss that falls due later

State: fixed

**Found by** the design of the settler. The entry held five faults. A loss [without a price](le30-loss-without-a-price.md) and one [in another currency](le31-loss-in-another-currency.md) have their own pages, as do
[LE32](le32-gain-that-looks-like-a-trade.md) and [LE33](le33-falsified-price.md).

**How it shows.** A member is paid a bare gain of 1,000.00, and leaves a bare loss of 2,000.00 unfunded that falls due later, be it only while the plan is on its way.

**Cause.** The ledger has no margin, and a `settle` cannot be made to depend on what else is booked.

**Attempt.** We let the cover count the next day's open nets that are no exchange, as nets that cannot settle yet. The planner ran 60 passes over [the large day](../settler.md#what-settles), beside the 253 such nets of a second day, once each:

| Settled | Exactly the net needs | Scarce funds |
|---|---|---|
| As it is | All | 98.51% |
| With open losses in the cover | 99.994%: **360 nets of 86 of the 100 members stay due** | 98.51% |

So nearly every member that funds what `--funding` asks of it would fail on every day. The house's open losses hold back its gains in the same way. And the rule misses a loss that looks like a purchase, since an open net has no price.
Counting every open purchase would hold all gains of a member that trades each day, until they lapse.

**Why no settler can close it.** Take two members with the same gain. One books nothing more, and the other books its loss in the block after the gain is paid. Up to that block their histories are the same, and the first must be paid.
An envelope that expires early changes nothing about that. A hold therefore costs the honest their settlement, and costs a cheat one block's wait. It takes margin that the ledger holds at the booking.

**Fix.** [A line](../../docs/connect/clearing.md#lines-and-cover) counts open obligations, and the ledger checks a later loss when it is booked. That also stops an accomplice without funds from taking the loss, which made 0.4.1 pay 1,000.00 of the house's cash.
Between members that have chosen to have no line, both are [limits](../../docs/start/limits.md).

**Tests,** in `tests/test_house.py`: `test_a_gain_stays_as_cover_for_a_loss_that_falls_due_later`, `test_a_loss_that_is_booked_after_the_gain_has_gone_needs_cover_of_its_own` and `test_an_accomplice_without_funds_cannot_take_the_loss`.
