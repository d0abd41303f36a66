# L16: after a default, the settler left twice as much unsettled as it had to

**How it showed.** With the largest payer suspended, 75% to 79% of the others' value settled, where the aim was 96%. A day of scarce funds gave 97%, where it was 98%.

**Cause.** There were two. The tests had a small day of their own, on which no plan at all gets more than 88.4% and 97.9%. And the settler chose each envelope by itself, so the house spent its last cash on shares that it could not pass on.

**Fix.** The settler [rations the funds over all due nets](../settler.md#what-settles) before it fills an envelope. On that small day it now gets 88.4% and 97.7%. The tests run the day for which the aims were set, and ask for those aims.

**Tests.** `test_the_others_settle_while_the_largest_payer_is_suspended` and `test_on_a_day_of_scarce_funds_nearly_all_settles_in_few_legs` in `tests/test_clearing_day.py`, and the settler's `scarce_cash_goes_to_the_member_that_passes_it_on`.

**Cost.** A pass needs all accounts before its first envelope, and a net may be held back although it could settle alone. It is tried once the rationed ones have settled.
