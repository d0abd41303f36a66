# Links: one task, its own poller, and a tick

The first links used TCP, and their problem was CPU. The answer was to read all sockets together on a tick,
and to let batches ride with votes. Both still hold for [today's links](links.md), which use UDP. What this
page says of connections, fragments and healing describes the links up to 9cf7fe2.

## The problem

To run 100 validators on one 32-core machine, the links of each may use about 0.05 of a core, for
some 3,000 frames a second in each direction. A trial program had spent 16-38 us on each message over
TCP and rustls, which alone is more than that. The bytes are not the cost. The writes and the
wake-ups are.

## How it is measured

    cargo run --release -p tallyrun-net --example mesh -- --seconds 5 [options]

(an example that was last there at adf62e6) starts 100 processes with `continents` delays. Each broadcasts 11 urgent frames of 200 B and 20 lazy
ones of 1,000 B a second, and so receives 3,070. The figures are means over the processes, as the
median (and range) of six runs on an otherwise idle 32-core EPYC virtual machine, at e231ec1.
"Added" is what a vote took beyond the injected delay; 10 ms of it is the jitter's median.

| | Cores | us a frame | Writes/s | Wake-ups/s | Added, p50 / p99 ms |
|---|---|---|---|---|---|
| Wake for each arrival (`--read-interval-ms 0`) | 0.098 (0.088-0.116) | 32 | 1,300 | 1,160 | 12.9 / 22.7 |
| No lazy frames (`--lazy-ms 0`) | 0.084 (0.080-0.095) | 27 | 3,040 | 330 | 14.5 / 25.2 |
| **As shipped: a 2 ms tick, lazy frames** | **0.048 (0.046-0.055)** | **16** | **1,270** | **345** | **14.6 / 24.9** |

## Decisions

**Read on a tick.** One task owns every socket, in a poller that the runtime does not watch, and
looks at it every few milliseconds. That halves the CPU and adds 1.7 ms to a hop of 50-200 ms. On a
busier Xeon, ticks of 0, 1, 3 and 6 ms took 0.081, 0.041, 0.035 and 0.036 cores and added 12.8, 13.4,
15.3 and 18.2 ms (one run each), so little is left to gain past 2 ms. Networks of under 48 validators
have few messages and may be on a LAN, so they wake for each arrival. Both ways remain, as a setting.
(Since then, [the round trip counts too](processor-time.md#what-changed).)

**Let batches ride with votes.** That removes 58% of the writes. The price is up to 80 ms for a batch
when no vote comes along; `lazy_ms` sets it.

**Inject delays at the receiver.** A sender that held frames back could merge 50 ms of them into one
write for free, and a development network would look cheaper than a real one. Held at the receiver,
they are written exactly as in production. Reading on a tick only ever makes them later.

**Count a delay from the kernel's stamp.** At first it counted from the read. A frame then waited for two
ticks, one to be read and one to be let go, where a real network has one. Now `SO_TIMESTAMP` says when
it came, and it is still never early. **This corrects the imitation, and makes no real network
faster.** With half delays it gave [0.2 to 0.4 more blocks a second](cpu-slack.md). The table above is
from before.

**One connection a pair, with fragments.** A connection for each urgency would keep a lost bulk packet
from holding up a vote, but it would triple the handshakes and heartbeats, and a batch could not share
a vote's write. This was reasoned, not built. QUIC was not tried again, as the trial program found it
twice as dear for each message.

## The handshake that melted

The redial loop was designed against a storm: TCP attempts overlap, but only one gets a handshake,
and a handshake that times out doubles the next one's time. It was not enough. On a machine that had
about 7 cores to spare, 300 processes did not finish their 44,850 handshakes in 60 s.

I guessed at the kernel's search for free ports, or at accepting one connection for each turn of the
event loop. A profile showed two thirds of the time in P-384: it is first in the list of rustls's
`ring` provider, where I had assumed X25519. With X25519 alone, on the same busy machine, the 300 were
linked in 4.9 s.

## Healing

    unshare --net --map-root-user crates/net/examples/partition.sh 20 target/release/examples/mesh

drops every packet for 20 s, so that all links are lost and come back at once. The time is from the
end of the partition until the last pair hears each other again. It includes 0.8 s for the injected
round trips of the farthest handshake.

These ran on a 32-core Xeon that other work kept at a load of 15 to 200, so they are pessimistic.

| Validators | Partition | Frames/s each | Healed after, each run |
|---|---|---|---|
| 100 | 20 s | 3,070 | 1.2 s (still with P-384), 1.8 s |
| 100 | 2 s | 3,070 | 2.4 s (still with P-384), 2.1 s |
| 300 (`--votes 2 --batches 1`) | 5 s | 900 | 3.0 s |
| 300 (`--batches 5`) | 8 s | 4,790 | 10.4 s, 11.4 s |

The last row asks for more CPU than there was: its traffic alone takes 23 cores. It heals, but slowly,
and 1-4% of the links are lost a second time.

At 100 validators the short partition is the worst case: the links are only given up after 3 s of silence, and until
then they wait for TCP's next retransmission. A shorter limit would heal sooner, but a validator that
is starved of CPU for a moment would lose all its links, and then have handshakes to do as well.
