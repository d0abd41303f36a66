# The export: exactly once, at 40,000 a second

## The problem

Transactions, postings and balances must reach PostgreSQL once each across crashes of either side.
40,000 transactions a second are about 130,000 postings, and a result does not say how much a sweep
moved.

## Exactly once

The exporter has no state. A run of blocks is one database transaction, whose first statement moves
`progress.height` from where the exporter believes it is, or matches no row. That one check covers a
crash, a commit whose answer was lost, and a second exporter. A sweep's amount is the stored balance
plus what the run has done to it so far. Postings are a view of the transactions, so they cannot
disagree with them and cost two index entries instead of three or four rows; we did not measure a table.

`crates/cli/tests/cli/export.rs` runs two exporters, kills one or crashes the server in the middle of
writes, and compares every balance with its certified read.

## One connection or five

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

So the balances are now folded afterwards, in SQL, in four shards that each have a height of their own,
while the next run is being copied. The price is that `balances` is a view, which adds the postings
that are not folded yet, so that a reader still sees exactly one height. A run with a sweep in it waits
for the fold.

## Limits

- At 25M accounts it keeps up live, but catching up into a cold database ran at just under 40,000 a
  second in our one run. We have not run it for hours, over which the indexes by account outgrow memory.
- The opening balances of 25M accounts took 83 to 95 s, and the exporter builds the whole opening state
  in memory for them.
- At that size a market account's statement of 102,098 lines took 0.5 s, but one member's positions,
  over 250,000 accounts, took 23 s.
