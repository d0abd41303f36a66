# U10: a program's stop of a thief's booking also waives the net's honest trades

State: fixed

**Found by** the [design of obligations](../obligations.md#the-attacks).

**How it shows.** A program sends a `Waive` that stops a net into which a thief has booked. The other member then ends all of it alone. The command line [now refuses that](le34-a-command-stopped-honest-trades.md).

**Cause.** A stop is a waiver by the ledger's rules, and the ledger keeps nothing of a net's single trades.

**Why no client can close it.** Any two marks end an obligation, and the other member sends its own. So the only way is not to stop, or to have the honest trades elsewhere first:

| Option | |
|---|---|
| Refuse to sign the stop | Built for the command line. An SDK signs without a network, and an obligation's id is a hash that does not show whether it is a net |
| Book the honest part anew, linked to the stop | A `book` needs the other member, or a venue of its choice, and a suspended member can sign none |
| Settle the honest part first | A part is the same share of both amounts, so it pays that share of the thief's trade too. It also needs both members |
| Send a `freeze` instead | It gives up nothing, and is what [the runbook](../../docs/reference/ledger.md#after-a-theft) says. But it stops the whole account, so no SDK may sign it in a stop's place |

**Fix.** Under protocol 3 a stop gives up nothing of a net, unless its linked group has the other member's mark. It stays so under protocol 2.

**Test.** `test_a_program_that_stops_a_net_does_not_give_up_its_honest_trades` in `tests/test_clearing_settler.py`.
