# Epochs

**The problem.** The first version's validators, keys and parameters were those of the genesis for ever. A leaked key or a
firm that left meant a new network. But changing the validators is where such protocols fork: two sets of signers must
agree on which of them certifies a height, while either may be restarting from an old disk.

**The answer.** An epoch ends at a block that everybody can recognise without executing it, and a fresh ordering core goes on
from that block as if it were a genesis. Every signature names its epoch. Rules 1 to 7 and their proof are untouched, and
[three more](../docs/internals/reconfiguration.md) cover the boundary. It arrived in 12b1df4.

## The options

These were weighed on paper. Only the last of each kind was built.

| How to hand over | |
|---|---|
| One core, and the set changes at a height, as in CometBFT | That is simple where each block commits before the next is proposed. Here three are under way at once, so a QC, a TC and a commit could each span two sets, and every rule would need its proof again. |
| Execution ends the epoch, and later blocks are empty, as in Diem | A leader would have to execute a block before it could extend it, or else the blocks after it would be ordered and then thrown away. Ordering never waits for execution here. |
| Validators vote that they are ready to close, as in Sui | It lets each finish its own work first, but needs another kind of message and another quorum. |
| **The first block that carries the certificate of an `ending` checkpoint** | Blocks carried state certificates already. The price is that a change takes effect a few blocks later. |

| Who a validator is | |
|---|---|
| Its place in each epoch's list | Every table by validator, every link and every lane would be renumbered at each change. |
| **A seat, which is never reused** | A vacant seat costs a few bytes in each block, and a network can have 1,024 seats in its life. |

| How an empty disk learns the validators | |
|---|---|
| Over the links | They need both ends to know each other's keys, which is the very thing that it lacks. |
| From the API | That may be closed to strangers, and the peers' configs do not name it. |
| **A TCP port that gives out only the proofs** | They prove themselves, so it needs no keys. Operators must open one more protocol on the same port. |

## What we had wrong

- **"A new core has nothing to forget, so it can vote at once."** It can have voted in the new epoch and then come back with a disk of
  the old one. Applying rule 6 at every boundary would cure that, at two views of timeouts each time. Rule 10 skips it only when the
  answers to the start prove that the new epoch had not begun.
- **"A lost endorsement never has to be sent again."** That holds because a later certificate covers it, and an epoch's last checkpoint has
  none. Without sending it again, the simulator stalls at a boundary.
- **"A retired committee is harmless once its last height is known."** It could still sign a result for a *new* envelope at one of its
  *old* heights. Clients now compare the envelope's expiry with the time at which that epoch ended.
- **"Whoever only observes has no envelopes to keep."** A validator that was cut off while it was removed and added again passed through
  the epoch between as an observer, and dropped what it had accepted (seed 7343 of four validators).
- **"Any peer is as good a source of history."** An observer may be catching up itself. With validators asked first, the slowest recovery
  in 200 seeds with `--early-absence` fell from over 20 s to 7.6 s.
- **The simulator's first deadlines.** They assumed that block time is real time, so that a change falls due on time; slow clocks hold
  it back. A change may now take two recoveries, and a validator with a lost disk has the 20 s that it has on any long chain.

## Measurements

All are from builds without LTO, on one 32-core machine. It was busy with other work, unless it is said to be quiet.

`tallyrun-lab run scenarios/reconfigure.toml --validators N` at a8c5ce6, one run each. It makes eight changes in 60 s at 5,000
transactions a second, with the delays between continents. Every transaction was certified, and no view timed out.

| Validators | First keys left | Longest gap between commits | Worst member's p99 |
|---|---|---|---|
| 4 | 0 | 714 ms | 2,160 ms |
| 16 | 4 | 658 ms | 2,336 ms |

With 40 validators and `--rate 2000` the two figures were 636 and 1,872 ms on the quiet machine. On the busy one they were 1,063
and 3,312 ms, with one view timed out, which misses the scenario's limit of 3 s.

A client with only the genesis verified 100 changes of 100 validators, 1.5 MB, and a certificate in 448 ms
(`cargo test -p tallyrun-protocol --test epochs -- --nocapture`, at a1c3ac5). The size grows with every epoch, since each
proof repeats the whole record. Sending only what differs would be the next step.

[The simulator's results](../crates/lab/SIMULATOR.md#changes-of-epoch) are with the other tests.

A network that never changes its epoch pays nothing that we could measure. These are `scenarios/regional.toml --seconds 30`, the main job
on 16 validators, just before and just after epochs arrived. The two alternated on the otherwise quiet machine, with seeds 1 and 2.

| Commit | Median, ms | Worst member's p99, ms | Busiest validator, µs a transaction |
|---|---|---|---|
| ef14099, before | 800, 772 | 1,040, 996 | 18.7, 17.1 |
| 12b1df4, after | 780, 776 | 1,024, 1,000 | 18.7, 17.4 |
