# Links on a thread that is short of time

**The problem.** Among 300 validators, one whose host withheld its cores was sent up to three times as many packets as the others, dropped 4,100 to 5,100 a second, and did not get its links back
([U25](bugs/u25-three-hundred-on-two-cores.md)). We suspected repairs and reports. **That guess was wrong,** as far as a model can tell: the packets were handshakes, most of which the slow validator had begun itself.

## The model

[`crowd.rs`](../crates/net/src/simulation/crowd.rs) runs the real connections of one validator and its peers in simulated time, and reads and writes them as the hub does. Each link has a socket for 4,000 packets, and the
listening socket holds 450. A packet costs 10 µs, dialling 100, and each later step of a handshake 300. By the thread's clock those took 8 µs without the system's calls, about 75, and 260 to 380.
Each link carries 21 packets a second, which takes a tenth of a core. The model has no consensus and no loss on the way, and only one validator is slow.

These are the packets that it is sent in a second among 300 validators, from 15 to 35 s after the last change.

| Its share of a core | Code | Frames | Reports | Peers' dials | Answers to its own | Dropped | Frames delivered |
|---|---|---|---|---|---|---|---|
| 0.13 throughout | all | 6,407 | 0 | 0 | 0 | 0 | 4,275 |
| 0.08 throughout | old | 379 | 66 | 2,650 | 6,519 | 6,406 | **0** |
| | first rule, or both | 3,465 | 581 | 0 | 0 | 0 | 2,884 |
| 0.05 for 10 s, then 0.13 | old | 2,148 | 641 | 434 | 6,290 | 6,323 | **1,545** |
| | first rule, or both | 6,407 | 0 | 0 | 0 | 0 | 4,275 |
| None for 10 s, then 0.13 | old | 2,231 | 623 | 461 | 6,429 | 6,217 | **1,473** |
| | first rule, or both | 6,407 | 0 | 0 | 0 | 0 | 4,275 |
| None for 10 s, then 0.08 | old, or first rule | 355 | 65 | 2,669 | 6,566 | 6,115 | **0** |
| | both | 3,602 | 564 | 0 | 0 | 0 | 2,807 |

The answers include the few other packets of handshakes, and farewells. No run had a repair. The old code stayed down with a share that had been enough before, as on the 300 machines.
But it was sent 1.5 times the usual number of packets, and **the model does not explain three times.**

## The cause

1. A thread that is short of time still writes all that is due, so its reading falls behind. Its peers do not slow down, since a packet's delay is taken when the system receives it.
2. A peer counted as unheard by that same time. So a thread that was 1.25 s behind dialled all of its peers, twice a second, while it was reading their packets.
3. An attempt whose answer is read late is repeated four times by QUIC, and the peer repeats its answer too. Each brought in 13 packets.
4. Dialling has no budget, and took the time that reading needed. After 6 s the links were given up, and then all packets shared the listening socket, which dropped those that would have completed a handshake.
   A link that was made nevertheless was read late, and so was replaced again.

## The two rules

1. A peer is unheard when nothing of it has come for 1.25 s, and nothing of it has been *read* for 150 ms.
2. While every packet that the thread reads has waited over 300 ms, each inspection tries only one peer again, which makes 20 a second. A peer's first attempt never waits.
   It goes by the least wait, since a flooder can make its own packets wait as long as it likes.

Neither changes a byte on the wire, and both act at the slow validator alone.

**The first rule at first asked for 1.25 s without a read, and the figures on this page are of that form.** [The attack on it](attacks-0.5.md) found a cost: packets that had waited through a pause counted as news, so a peer that had moved meanwhile was dialled 1.25 s late.
Recovery from that took 5.2 s where it had taken 3.9. The model's tests, among 40 validators, pass with either form.

### On real sockets

`experiments/run starved-links/sockets` runs the real hub with 299 peers in a second process, over loopback and without consensus. The peers had the old code. The links took 0.10 to 0.14 of a core in a development build.
The thread got 0.04 for ten seconds, and then 0.15. The versions took turns, on eight cores that other work kept full, so the figures are rough.

| Code | Seconds until all 299 links stayed up | Dropped at its port | Frames a second late in the shortage, of 5,980 |
|---|---|---|---|
| Old | 10, 10, 16 | 71,273, 61,769, 88,768 | 436, 365, 349 |
| The first rule alone | 8, 17, 15 | 40,235, 73,083, 64,189 | 424, 926, 372 |
| Both rules | 4, 5, 3 | 1,053, 2,013, 310 | 3,411, 2,920, 3,879 |

The old code dropped 3,000 to 8,000 a second, as on the 300 machines, but here it did recover in the end. In this deep a shortage the first rule gains nothing by itself. Its gain is shown only in the model.

### What it costs

A validator that reads within 300 ms dials as before, and one that reads within a tick finds a peer unheard at most that tick later. So recovery from loss and partitions is unchanged unless the thread is behind.
After a pause the thread is behind for a moment. These are the milliseconds until all links were up again in the model, with a whole core, before and after the change.

| Validators | Paused for 4 s | 7 s | 10 s |
|---|---|---|---|
| 4 | 220, 220 | 250, 250 | 290, 290 |
| 16 | 320, 320 | 330, **460** | 330, **410** |
| 100 | 930, 910 | 360, **420** | 360, **460** |

On real sockets both versions delivered the full traffic in the first second after a pause of 8 s, in two runs each. We have not measured a restart of 100 validators on full cores.
Strangers that flood the listening socket of a validator without any link can hold it to 20 attempts a second, until the first answer comes to a fresh port.

## What else we tried

`experiments/run starved-links/remedies` has these, by their letters. The model had 60 validators with five times the costs, and at first 200 µs for a step of a handshake.

| | Remedy | Result |
|---|---|---|
| A | The first rule | Chosen |
| C | The second rule | Chosen. Without the first, links still came and went at a share of 0.11, with 25 to 58 of 59 up |
| P, R | While behind, dial each peer every 1 or 3 s | Beside A, both did nearly as well as C in the model. On real sockets P took 7 and 6 s and dropped 31,421 and 20,195, where C took 5 and 4 s and dropped 820 and 430 |
| B | Read for as long as the last writing took | By itself it ended the trap at 0.12, but not at 0.11. Beside A and C it delivered up to a fifth more in a shortage. It changes every busy validator's turns, which we could not measure |
| E, G | Repeat neither an attempt that has a successor nor an old answer | 40% fewer packets, but the trap stayed |
| F | Do not move a link for the handshakes at its socket | No change at all |

We also put one queue of 100 ms before all sockets, as a tunnel has, which passed 63% of the usual packets. There the first guess holds: copies and repairs raised the packets by up to a third, and handshakes to a half.
That ended within four seconds of the queue passing 1.1 times the usual number. The first rule changed nothing there, and the second cannot see such a queue.
