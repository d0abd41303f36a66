# L10: a trade settled twice if both members sent it again with a later `send_by`

State: fixed

**How it showed.** Two members settled a trade that was valid for a day, each with a `send_by` five seconds ahead. Seven seconds later they ran
the same commands with a new `send_by`, and the buyer had 20 shares for 10. The guides told busy members to use that field.

**What was promised.** At 732dbe8 the ledger remembered each side until its `valid_until`. While it remembered either, no instruction between those
members with that id took effect, whatever its times. After that the id was free, and a repeat failed only if it had the same `valid_until`.
150b927 shortened the first period to the `send_by`, so from a day to a minute, and excused that in P10 and the README's limits.
One gap is older: `tallyrun instruct` took its validity from the clock by default, so two scripts that ran again after a day settled again.

**Cause.** The time after which the ledger may forget a trade was a field that a member could change, while still naming the same trade.

**Fix.** The field is gone. The time is now [part of the trade's id](../../docs/reference/ledger.md#sending-an-instruction-again), as in `T-1@1803902400000`. No trade begins after
its date, and one that has ended is remembered until then, so such an id settles once ever. An id without a date is remembered exactly as at 732dbe8.

| Way of sending again | Why it settles once |
|---|---|
| The command line | It counts a validity from now only if the id has a date. Otherwise it needs a time, which is the same in each run |
| A bulk file | Its times are absolute, also if its journal is lost |
| The SDKs | None has a default for either time. The examples use a dated id, or a validity that is stored with the trade |
| Java's `Outbox` | It sends the saved envelope, and signs another only once that is proven to have expired |

## What no bounded memory can do

Suppose that ids are free text, that any unused one must be accepted, and that a used one must be refused for some time T, whatever comes with it. Two histories
which used different sets of ids within T must then lead to different states, or else some id is answered wrongly in one of them. For n random ids of 128 bits
that is at least 128 - log2(n) bits each. A day at 28,000 trades a second is 2.4 billion ids, so 29 GB, and without an end to T there is no bound.
So the ledger can forget only an id from which it can tell by itself that it is too old, which is what the date is. For any other id, a repeat with a later
validity that comes after the first has ended is the same bytes as a new trade.

**Tests.** `a_settled_trade_does_not_settle_again_when_both_members_send_it_with_new_times`, and for the command line
`commands_that_both_brokers_run_again_cannot_settle_a_trade_twice`. They cannot be compiled against the old format, so the failure above was shown with the old binary.

**Review.** `model.rs`, a model of the rules that was written apart from the ledger, now draws dated ids and repeats with new times, and checks that no id settles twice
within its protection. It found no difference, and nor did ten million transactions of `tallyrun-lab soak`. The same hand adapted both.

A second review found no way to settle twice either. It added `no_order_of_repeats_cancellations_and_expiries_settles_or_revives_a_dated_trade_that_has_ended`, which tries
all 46,656 stories of six blocks around the date, with a snapshot after each block. That test fails if a trade may begin after its date or a second after it, or is forgotten
a millisecond early or at the end of its validity. The ledger's test above fails in three of those four cases, and the command line's fails without its refusal. The export's test
had stopped closing an instruction that is valid for ever, and does so again. Another needed two commands to finish within 8 s, and now gives them longer if they do not.

**Cost.** The formats of an instruction, of the state and of the export have changed. A date takes 14 of an id's 52 characters, so a unique transaction identifier of
full length can have none. If both members miss the date they must agree on a new id, where each could choose a new `send_by` alone.
