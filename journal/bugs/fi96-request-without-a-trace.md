# FI96: An old journal repeats a withdrawn request that had changed nothing

State: fixed in part

**Who found it.** The developer who mended [FI82](fi82-withdrawn-request-sent-again.md).

**How it showed.** A member asks twice to cancel a trade, and then withdraws. A copy of the journal from between the two sends the second request again, which can end the trade.

**Cause.** A request that finds its mark in place makes no notice.

| Option | Verdict |
|---|---|
| Refuse the first request after every withdrawal (on paper) | It breaks the documented way to ask again |
| Have the ledger give a notice for `already_marked` (on paper) | That changes its rules |
| Note each request's name and bytes under the user's home (on paper) | It refuses one that was removed and put back, and the next day's for the same `TxId` |
| Note them with the obligation, and count | Built |

**Fix.** [The note](../folder-rule.md#the-note) counts how often each file has marked its obligation. If the journal counts fewer and the mark is gone, the request is refused.

**What is open.** If the note is lost or old too, folder, journal and notices are just as if the member had asked anew after withdrawing.

**Test.** `test_on_the_same_machine_no_request_is_repeated_that_had_left_no_notice` in `tests/test_lost_journals.py` fails without the fix. The case `ask` of `test_nor_does_it_repeat_a_later_request`, which loses the note, is expected to fail.
