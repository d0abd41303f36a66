# The log: a library or our own

**The problem.** A validator stores about 2,000 batches of 1 KB a second, syncs some 20 times a second, and indexes
4,000 envelope ids a second. For 100 validators to share one machine, each may spend 0.02 of a core
on that and write 3 MB/s, snapshots included. History is kept whole by default, so neither memory
nor the time to restart may grow with it.

**The answer.** The plan was to take a library, and we ran that traffic through the candidates first. Each either wrote
too much, grew with the history, or took the whole budget of CPU. So the log is our own: files that are only appended
to, called *segments*, and for the index, sorted files of ids, called *runs*. [Storage](../crates/store/README.md#the-log)
describes both.

## Measured

The command is `experiments/log-library/run DIR`. It ran on a 32-core virtual machine with ext4 that was busy with builds,
so the slowest waits are noise. The traffic is replayed as fast as a candidate takes it, and CPU and
bytes are given per second of history. Reopening follows an exit without a clean shutdown.

| Log | History, s | Cores | Written, MB/s | Write and sync, p50 ms | Write and sync, p99 ms | Peak memory, MiB | Time to reopen, ms | Memory to reopen, MiB |
|---|---|---|---|---|---|---|---|---|
| fjall 3.1 | 100 | 0.0124 | 4.22 | 0.64 | 5.2 | 23 | 37 | 9 |
| | 1,000 | 0.0123 | 4.25 | 0.48 | 3.7 | 35 | 112 | 15 |
| raft-engine 0.4 | 100 | 0.0043 | 2.12 | 0.50 | 0.9 | 18 | 36 | 20 |
| | 1,000 | 0.0041 | 2.12 | 0.32 | 0.6 | 101 | 360 | 142 |
| segments with checksums | 100 | 0.0042 | 2.09 | 0.46 | 2.1 | 3 | 42 | 3 |
| | 1,000 | 0.0034 | 2.09 | 0.28 | 0.6 | 4 | 34 | 3 |

| Index of ids | History, s | Cores | Written, MB/s | Adding a block's ids, p50 ms | The same, longest ms | Peak memory, MiB | Time to reopen, ms |
|---|---|---|---|---|---|---|---|
| redb 5.0 | 100 | 0.0277 | 2.36 | 5.8 | 46 | 13 | 68 |
| fjall 3.1 | 100 | 0.0083 | 0.40 | 0.95 | 31 | 30 | 526 |
| | 3,000 | 0.0192 | 1.07 | 0.98 | 2,000 | 110 | 680 |
| sorted runs of id prefixes | 100 | 0.0008 | 0.06 | 0.11 | 9 | 9 | not built |
| | 3,000 | 0.0012 | 0.19 | 0.11 | 560 | 214 | not built |

The sorted runs in that table are a sketch that merges in memory and in line, which explains its peak and its longest
wait. The real index merges as a stream, on a thread of its own. It also keeps 8 bytes of an id where the libraries were
given 32, which flatters it by a factor of 2.5 in bytes.

## Why the libraries lost

- **fjall** writes each batch twice, to its journal and then to a table: 4.2 MB/s, over the budget
  before anything else is stored, even with keys in order of arrival.
- **raft-engine** is as cheap as plain files, but indexes every entry in memory and reads all its
  files to open. It grew by 83 MiB and 0.3 s between 100 and 1,000 s of history, which is some
  8 GiB and half a minute for each day. It is made for logs that are truncated.
- **fjall as the index alone** would have worked, but over 50 minutes of history it took the whole
  CPU budget and was still rising. **redb** rewrites a page for nearly every random key.

The price of our own is a crate of 2,500 lines that must be right about crashes. That is easier than it is for a
library, because no record is ever overwritten and the index can be rebuilt from the log. The tests cut and damage the
log at every byte.

The last table is of the finished store, with the chain, the results and the index together (`whole-store`, in the same
script). The cost of making the traffic is subtracted, and ranges are over two runs.

| History, s | Cores | Written, MB/s | Time to reopen, ms | Memory to reopen, MiB | Reading a block with 400 batches, ms | A batch within a range, µs | A batch anywhere, µs | An id that is found, µs | An id that is absent, µs |
|---|---|---|---|---|---|---|---|---|---|
| 100 | 0.007-0.011 | 2.4 | 5-53 | 3-6 | 0.9-1.2 | 3 | 117 | 109 | 4 |
| 1,000 | 0.010-0.012 | 2.5 | 8 | 3 | 1.0-1.6 | 3-4 | 400-550 | 130 | 12-13 |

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
