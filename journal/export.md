# The export: exactly once, in parallel, and one member's part

A back office wants the ledger in PostgreSQL: every transaction once, across crashes of either side, and
usually only its own. The first export kept everything from the genesis on, had no index by reference,
and with 25 million accounts caught up no faster than the chain grew. A broker who tried it had to store
841,120 transactions to reconcile four.

Now a block tells all that it moved, so the exporter needs no earlier state. That lets it keep one
member's part, begin at a snapshot, and write on eight connections at once. The whole ledger catches up
at two to three times the live rate of 40,000 a second, and one member's part at over twenty times.
Among 25 million transactions, a statement or a search takes about 5 to 15 ms.

## Exactly once

The exporter has no state. A run of blocks becomes visible through one database transaction, whose first
statement moves `progress.height` from where the exporter believes it is, or matches no row. That one
check covers a crash, a commit whose answer was lost, and a second exporter. The rows themselves are
written beforehand by shards that each record their own height in the same way, [within one exporter's turn](bugs/ex8-pause.md), and the views hide what
is past `progress.height`. Postings are a view of the transactions, so they cannot disagree with them and
cost two index entries instead of three or four rows; we did not measure a table.

`crates/cli/tests/cli/export.rs` runs two exporters, kills one or crashes the server in the middle of
writes, and compares every balance with its certified read.

## A block must tell what it moved

A result used not to say how much a sweep moved, so the exporter worked that out from its own balances.
One member's part cannot: when a stranger sweeps an account into ours, we do not have the stranger's
balance. The choices were to keep all balances after all, or to put the amount into the result. It is now
in the result, for one byte in each envelope's. That removed the exporter's replay of sweeps, and the rule
that a run with a sweep in it waits for all balances. Notices do the same for matched instructions, since
each names both accounts.

## Can a member download less?

Only by believing somebody. A block's root commits to whole envelopes, in the order of the chain. A path
proves that a transaction is there, but nothing proves that a list of a member's transactions is complete.
We considered three ways, and built none of them:

- *One validator selects, and the member checks its balances afterwards.* That catches an omission only if
  the balance shows it. A payment in and an equal payment out could both be hidden.
- *f+1 validators select, and the member takes the union.* That is sound, because one of them is honest.
  But at 100 validators, 34 would scan the chain for each member. And the unit of proof is the envelope: if
  1% of transactions pay into a member's accounts at random, 63% of envelopes of 100 have one.
- *Each block commits to a tree of postings by member.* That is sound and small. It would add sorting and
  hashing of every posting to execution, which every result waits for, to save a download of 3 MB a second.

So `--member` verifies whole blocks and selects for itself. The broker's real costs were history and
storage. A snapshot removes the first, and the selection the second: of the chain below, member 50 kept
371,186 transactions in 167 MB, where the whole took 10 GB. A snapshot is believed because the next
certified block names its checkpoint, which needs no rule of its own for epochs.

## The first version: one connection or five

`experiments/export/measure.sh ACCOUNTS 40000 SECONDS`, with PostgreSQL 15, fsync on and the four
validators on one 32-core Xeon. Other work kept its load average between 30 and 200 throughout, so the
rates are low and noisy. The load draws accounts uniformly, which is the worst case for balances.

| 1M accounts, 15 s, default settings, alternating | Seconds behind at the end | Catching up, tx/s |
|---|---|---|
| one connection does everything | 4.2; 2.9; 2.8 | 39,728; 46,598; 47,029 |
| balances folded on four more | 0.6; 0.6; 0.4 | 57,905; 59,406; 68,954 |

| 25M accounts, 30 s, `shared_buffers=8GB`, one run each | Seconds behind, every five | Catching up, tx/s |
|---|---|---|
| one connection, `max_wal_size=4GB` | 3.5 5.8 10.8 10.9 16.0 16.1 | 25,417 |
| the same with `MERGE`, `max_wal_size=12GB`, `wal_compression=lz4` | 3.6 6.4 11.5 11.8 12.0 12.1 | 28,645 |
| five connections, with those settings | 0.7 0.2 0.2 0.3 0.1 0.2 | 39,035 |

The first design, which is commit `ed48e31`, could not keep up at full size. We blamed full-page writes
and `ON CONFLICT`; more room for the log and `MERGE` changed little. The statement log showed a plain
sum: 2 s to copy 200,000 transactions, then 3 to 7 s to update their balances, on one server process.

So the balances were *folded* afterwards, in SQL, in four shards that each had a height of their own,
while the next run was being copied. The price is that `balances` is a view, which adds the postings
that are not folded yet, so that a reader still sees exactly one height.

At the live rate, 40,000 transactions a second are about 130,000 postings. With 25M accounts that version took
83 to 95 s for the opening balances. A market account's statement of 102,098 lines took 0.5 s, but one member's
positions, over 250,000 accounts, took 23 s.

## Catching up

`experiments/export/at-scale.sh FOLDER chain open catch-up check query clean` makes a chain of transfers,
trades and instructions, a third each. It draws accounts uniformly, which is the worst case for balances.
The rate includes fetching, verifying, all indexes and the last balance. After each finished run, 300
accounts agreed with their certified reads.

The figures are from one 32-core Xeon that other work shared, with PostgreSQL 15, `shared_buffers=8GB`,
`max_wal_size=4GB` and `wal_compression=lz4`, and builds without LTO. Each is one run. **The database was on
a tmpfs,** because the disk had no room for it, so syncs cost nothing and nothing was read from a disk.

| Design | Accounts | Transactions | Load average | A second |
|---|---|---|---|---|
| eight connections each fold and then write (`9ae76c7`), stopped early | 10M | 2.2M; 1.3M | 30 to 65 | 87,000; 89,000 |
| eight write while eight fold, run by run (`9854294`) | 10M | 25.1M | 18 to 37 | 124,004 |
| the same | 25M | 6.0M | 28 to 31 | 83,913 |
| the same, for one member's part | 10M | 25.1M read | 27 | 894,000 |
| folding at its own pace (`b150f9e`, kept) | 25M | 6.0M | 27 to 30 | 95,826 |
| the same, at low priority on a machine with twice the work that it has cores for | 10M | 25.1M | 58 to 67 | 66,432 |

In the first of these, a plan showed that a third of each fold went on reading the run four times, once for
each kind of posting, and the market accounts all fell to one shard that the others waited for. So the
postings became two passes, and accounts are dealt out in turn. The last step lets up to eight runs be
folded together, so that a page of balances is visited less often.

The 25 million transactions wrote 31 GB of log for 10 GB of data, with four million whole pages in it, over
14 checkpoints. So we expect a larger `max_wal_size` to help, but we had no room to try one.

Live, `measure.sh 1000000 40000 20` with default settings on a real disk trailed the clock by 0.0, 0.2, 0.1
and 0.0 s, and then caught up at 70,708 a second, at low priority and a load average of 30.

## Finding things among 25 million

Each query was the first on a new connection, with a new key, 200 times. The first figures are from the
second run above, and the others from the last, at load averages of about 20 to 40 and 30 to 60.

| Query | Rows | Median, ms | Worst, ms |
|---|---|---|---|
| an ordinary account's statement | 7 | 6.8; 13.1 | 11.1; 23.6 |
| by reference | 1 | 3.7; 7.9 | 10.8; 20.9 |
| both sides of a trade, by its id | 2 | 4.5; 7.9 | 10.1; 11.9 |
| who signed, by reference | 2 | 5.2; 10.2 | 10.0; 16.7 |
| a member's failed instructions (20 times) | 470 | 23.3; 40.8 | 38.0; 52.9 |
| a market account's whole statement (once) | 1.6 million | 14,063; 21,574 | |

Pending instructions have a table of their own. As a view they would be a search of all instructions ever
sent for those without an end. One that is matched within the same run never reaches that table.

## Long round trips

The exporter fetched one page of blocks at a time, so over a long line the database stood idle. A follower that is catching up now has
eight short pages on their way. `delay.py` puts 250 ms between it and the validator. For one member's part, where the database is
no limit, 6.0 million transactions were read at 121,000 a second before and 385,000 after, at a load average of about 40.
That proxy has no slow start, which on a real line would have cost the old way more, since it took each page from another validator.

## What the database spends

The aim was 200,000 a second, and we missed it. The server takes 50 to 60 µs of processor time for each transaction, half for the rows and half for the balances.
On one connection a row takes 2 µs, and its indexes 13 more, of which the two by account are half. A balance took 10 µs, and a transaction changes 1.7.
Of the samples of waiting connections, most were for the lock on the log.

Each row is one run over 6.0 million transactions and 10 million accounts, on a tmpfs, with the server, the exporter and the validator on twelve cores of a busy machine.

| | `max_wal_size` | A second | Server, s | Writing rows, s | Folding, s | Log for folding, GB |
|---|---|---|---|---|---|---|
| Before | 32GB | 148,421 | 339 | 253 | 272 | 2.8 |
| Now | 32GB | 134,589 | 352 | 278 | 246 | 2.0 |
| Now, but without `MERGE`, and with every commit synced | 4GB | 106,801 | 364 | 385 | 378 | 2.9 |

The runs with 32GB also had `wal_buffers=256MB` and no `wal_compression`. So the settings matter more than anything that we changed. Folding
became a little cheaper: the server tidied a page of balances at every visit, because the page was as full as its fill factor, and an upsert locks each row first.
Alone, one shard's step went from 702 ms to 417 and then 360. We expected that to show in the whole, and it mostly did not. And the indexes by account now include
the height, for statements in pages, which took back the rest. A binary `COPY` would save 1 µs, and we left it.

## The busiest member at 200,000 a second

`experiments/export/busiest-member.sh FOLDER` exports the part of the member that sends 23% of the scenario `matched`. With its counterparties' sides that is a third of all rows: 110,000 a second at the target's rate.

The figures are for a chain of 2.4 million payments and trades over 10 million accounts, which is 12 s at that rate, and 1.31 million rows. The server was on a tmpfs, and shared four cores of a busy machine with the exporter and the validator.

| Seconds of a processor | Before | Now |
|---|---|---|
| The server's process that makes runs visible | 7.4 | 3.8 |
| The exporter's main thread, for which that one waits | 2.7 | 0.9 |
| The busiest shard | 4.4 | 5.2 |
| All together | 73 | 76 to 78 |
| Time on the four cores | 21.1 (33.2 in a worse minute) | 21.1; 22.2 |

So it takes six to seven cores, and on four nothing was gained. But 10.1 s of the 12 were serial, which more cores could not have helped. Five in six first sides wait for longer than a run, so one connection inserted and deleted
46,000 open instructions a second. Now the shards insert them, sorted, and the views hide them until their height. Only the deletions must be in the run's own transaction. The member's part is selected while the last run is written.

On a quiet EPYC with 32 cores, and with the server on the disk, one run exported 20 s of that load in **19.6 s** (36cd4acb): 2.2 million rows, or 113,000 a second. So it keeps up, with only 2% to spare, and would
hardly catch up after a pause. We did not find out what holds it there.

Over half of what is left goes on the indexes of the transactions. Dated instructions and obligations still go through the one connection, and we have not measured those.

## Statements in pages

A running balance for each asset makes the view sort all of an account's lines before it gives one. For a market account with 397,000 lines the first hundred
took 1.9 s. `statement_page` finds where the page ends in the account's indexes, and took 20 ms. A page from the middle took 353 ms, at a load average over 100.

## Limits

- A page of a statement adds up the lines before it, at about 2 µs each, and the view takes 5 to 10 µs for each of all lines.
  One member's positions, over 100,000 accounts, took 6.5 s.
- We have not run it for hours, over which the indexes outgrow memory. The whole ledger takes about 310
  bytes a transaction, which is 1 TB a day at the live rate, and nothing is ever pruned.
- The opening balances of 25M accounts took 71 to 83 s, and the exporter builds the whole opening state in
  memory for them, even for one member.
- No API serves a snapshot. It has to be copied from a validator's folder.
