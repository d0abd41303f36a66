# Statements of a past day

A broker must answer "what did this account hold last Tuesday?" with a proof. In release 0.4.1 no read took a past height. Reading 100,000 accounts took 14 s and gave 101 different heights, which is no closing position. The export knew the answer, but that was the broker's own word.

## The options

| Option | Cost | |
|---|---|---|
| Versions of every record, as Aptos keeps them | Every write of the executor would reach the disk. | It taxes the main job. |
| Replay from the last snapshot on demand | It takes a second copy of the state in memory, and minutes. | Any reader could ask for that. |
| Brokers save proofs on the day | They cannot get one height. | That was 0.4.1. |
| **Keep the snapshot of each day's last block** | It takes a snapshot's room for each day, at those who want to serve it. | Chosen |

A snapshot's pieces already carry their paths to the accounts' root, so an answer reads the pieces from the file, and never loads the state.

## What makes it a proof

- **It is the close.** A checkpoint from 23:59:59 does not show that no block followed before midnight. So the statement proves the *next* block, whose `previous` names the closing one, and whose time is past midnight.
- **No account is missing.** The tree is ordered by id and not by member, so paths cannot show that. The registry counts each member's accounts for its quota, and the statement shows that count. Our first try failed here, since protocol 3 had folded series into the same number. The two are now kept apart, which changed that protocol's roots before its release.
- **The symbols are proven too,** by the pages of assets that the accounts hold.
- **One proof covers all accounts,** with each sibling given once.

The price of the count is that a member's statement shows the whole list of parties, since the registry hashes them as one piece.

## Figures

With four validators, the delays of `continents` and a machine that was busy with other work, two files opened and funded 100,000 accounts in 11.7 s. Their statement took 0.4 s and 9 MB, and verifying it after a change of validators took 0.9 s. That is one run of `pytest tests/test_customers.py --full-size -s -m benchmark`.

`history.closings` is off by default, since a validator's disk would grow by a snapshot a day that its operator has not planned for. A broker turns it on at its own validator or observer.
