# FI96: An old journal repeats a withdrawn request that had changed nothing

State: open

**Who found it.** The developer who mended [FI82](fi82-withdrawn-request-sent-again.md).

**How it showed.** A member asks twice to cancel a trade, and then withdraws. A copy of the journal from between the two sends the second request again, which can end the trade.

**Cause.** A request that finds its mark in place makes no notice.

**Why it is open.** Folder, journal and notices are just as if the member had asked anew after withdrawing. Refusing the first request after every withdrawal would mend it, and break the documented way to ask again.

**Test.** The case `ask` of `test_nor_does_it_repeat_a_later_request` in `tests/test_lost_journals.py`, which is expected to fail.
