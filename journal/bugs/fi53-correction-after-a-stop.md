# FI53: The correction of a stopped and cancelled trade was refused for good

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** The seller stopped a trade, and the buyer's request ended it. The seller's own request then failed, and even `--again` refused its correction.

**Cause.** A trade's end was looked up only after an accepted request.

**Fix.** It is also looked up after a request that found nothing to cancel.

**Test.** `test_a_stopped_trade_that_the_counterparty_has_ended_can_be_corrected`.

**Cost.** One more read for such a correction.
