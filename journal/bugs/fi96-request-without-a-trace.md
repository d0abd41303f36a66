# FI96: An old journal repeats a withdrawn request that had changed nothing

State: fixed under protocol 3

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

**What stayed open in 0.4.1.** If the note is lost or old too, folder, journal and notices are just as if the member had asked anew after withdrawing.

**Fix in 0.5.0.** [Folders send turns](../folders-on-turns.md), and a journal that lacks one stops until it is recovered. Every request is in the series, whatever it changed. `test_a_withdrawn_request_is_not_repeated` in `tests/test_lost_journals.py` shows it.
