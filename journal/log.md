# The log: a library or our own

## The problem

A validator stores about 2,000 batches of 1 KB a second, syncs some 20 times a second, and indexes
4,000 envelope ids a second. For 100 validators to share one machine, each may spend 0.02 of a core
on that and write 3 MB/s, snapshots included. History is kept whole by default, so neither memory
nor the time to restart may grow with it.

The plan was to take a library. We ran that traffic through the candidates first.

## Measured

`experiments/log-library/run DIR`, on a 32-core virtual machine with ext4 that was busy with builds,
so the slowest waits are noise. The traffic is replayed as fast as a candidate takes it, and CPU and
bytes are given per second of history. Reopening follows an exit without a clean shutdown.

| Log | History | Cores | MB/s written | Write and sync, p50 / p99 | Peak MiB | Reopen |
|---|---|---|---|---|---|---|
| fjall 3.1 | 100 s | 0.0124 | 4.22 | 0.64 / 5.2 ms | 23 | 37 ms, 9 MiB |
| | 1,000 s | 0.0123 | 4.25 | 0.48 / 3.7 ms | 35 | 112 ms, 15 MiB |
| raft-engine 0.4 | 100 s | 0.0043 | 2.12 | 0.50 / 0.9 ms | 18 | 36 ms, 20 MiB |
| | 1,000 s | 0.0041 | 2.12 | 0.32 / 0.6 ms | 101 | 360 ms, 142 MiB |
| segments with checksums | 100 s | 0.0042 | 2.09 | 0.46 / 2.1 ms | 3 | 42 ms, 3 MiB |
| | 1,000 s | 0.0034 | 2.09 | 0.28 / 0.6 ms | 4 | 34 ms, 3 MiB |

| Index of ids | History | Cores | MB/s written | A block's ids, p50 / max | Peak MiB | Reopen |
|---|---|---|---|---|---|---|
| redb 5.0 | 100 s | 0.0277 | 2.36 | 5.8 / 46 ms | 13 | 68 ms |
| fjall 3.1 | 100 s | 0.0083 | 0.40 | 0.95 / 31 ms | 30 | 526 ms |
| | 3,000 s | 0.0192 | 1.07 | 0.98 / 2,000 ms | 110 | 680 ms |
| sorted runs of id prefixes | 100 s | 0.0008 | 0.06 | 0.11 / 9 ms | 9 | not built |
| | 3,000 s | 0.0012 | 0.19 | 0.11 / 560 ms | 214 | not built |

The sketch of sorted runs merges in memory and in line, hence its peak and its longest wait. The
real one streams, on a thread of its own. It also keeps 8 bytes of an id where the libraries were
given 32, which flatters it by a factor of 2.5 in bytes.

## Chosen

Our own segments and our own runs.

- **fjall** writes each batch twice, to its journal and then to a table: 4.2 MB/s, over the budget
  before anything else is stored, even with keys in order of arrival.
- **raft-engine** is as cheap as plain files, but indexes every entry in memory and reads all its
  files to open. It grew by 83 MiB and 0.3 s between 100 and 1,000 s of history, which is some
  8 GiB and half a minute for each day. It is made for logs that are truncated.
- **fjall as the index alone** would have worked, but over 50 minutes of history it took the whole
  CPU budget and was still rising. **redb** rewrites a page for nearly every random key.

The price is a crate of 2,500 lines that must be right about crashes. What they get to assume is
strong (no record is ever overwritten, and the index derives from the log), and the log is tested
at every byte.

The finished store, with the chain, the results and the index together (`whole-store`, in the same
script; the cost of making the traffic is subtracted; ranges are over two runs):

| History | Cores | MB/s | Reopen | Block with 400 batches | Batch: in a range / anywhere | Id: found / absent |
|---|---|---|---|---|---|---|
| 100 s | 0.007-0.011 | 2.4 | 5-53 ms, 3-6 MiB | 0.9-1.2 ms | 3 / 117 us | 109 / 4 us |
| 1,000 s | 0.010-0.012 | 2.5 | 8 ms, 3 MiB | 1.0-1.6 ms | 3-4 / 400-550 us | 130 / 12-13 us |

The time to reopen depends on how full the last segment is, not on how many there are.

## Wrong guesses

- We first gave fjall one worker thread, to be frugal. As an index it then reached 1,076 MiB and
  took 34 s to reopen. That was our setting, not the library: the tables are with two.
- We expected a sync that grows its file to cost much more than one into space set aside, once 100
  processes share a file system. With 100 processes each syncing 70 KB thirty times a second (a
  throw-away script, two rounds), the median was 0.5 and 0.6 ms against 0.4 and 0.5 ms with
  `fallocate`, and the p99 0.9 and 42 ms against 0.8 and 18 ms, the second round beside other
  writers. Segments simply grow.
- We planned a third log for state certificates. Committed blocks already carry them, so only the
  latest few are kept, in memory.
