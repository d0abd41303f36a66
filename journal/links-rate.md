# Links that test each slowdown

At adf62e6 a link slowed down whenever its packets took 30 ms longer than they used to. A route that became 40 ms longer
so halved the throughput for a minute, and 119,185 transactions expired. An outage that healed onto such a route cost 18 s,
and a step of the clock had links crawl for 50 s. Nothing was full in any of these. Now every slowdown is a test, and is taken
back if the queue or the loss does not answer to it. [The links' page](../crates/net/README.md#how-fast-a-link-sends) has the rules.

The wrong guess behind the old rule was that a path's delay is a constant plus its queue. It was never modelled.

**Since then,** [repairs name shards again, and the stream for bulk frames has gone](full-lines.md).

## Six controllers that lost

[`experiments/links`](../experiments/links) has them all in one patch on adf62e6. Each figure is from one run on a shared machine, without LTO,
with at most ten validators and 0.1% lost. A wait is the worst member's p99 in milliseconds.

| | As it was | Only a growing queue counts | No control | quinn's BBR | quinn's CUBIC | Four more rules |
|---|---|---|---|---|---|---|
| 1% lost | 1,288 | 1,296 | 1,152 | 1,456 | **infinite** | 1,040 |
| A route 40 ms longer | **infinite** | 1,024 | 1,056 | 1,048 | **infinite** | 1,032 |
| Jitter of 100 ms | **infinite** | | 1,264 | 1,680 | | 1,272 |
| Seconds to settle after a cut that heals 50 ms longer | **20.7** | **5.4** | 1.6 | 2.3 | 2.1 | 2.1 |
| The same after half of the packets were lost for 4 s | **22.3** | **18.5** | 1.1 | 1.8 | **9.8** | 1.2 to 1.8 |
| One line too small: a TCP flow's part of its fair share | 0.57 | 0.27 | **0.00** | **0.02** | 0.25 | 0.84 |
| All lines too small: tx/s | 4,700 to 5,800 | 4,000 to 5,600 | **0** | **1** | 5,300 | 4,200 to 4,600 |

No control is best until a line is too small, and then nothing commits. CUBIC cannot carry the load on a lossy path. This BBR's
window grows for as long as the sender has room to spare, so it is no control either. The last column came through all of these, but
its rules were each fitted to one of them, and heavy loss on a route that had just become longer still fooled it for 14 s. Whatever
the thresholds, some path looks full and is not. Only an experiment tells the two apart.

## One rate for the line

A link cannot test whether the uplink is full, since its slowdown alone changes nothing. Among 100 validators it also has only some
fifteen packets to judge by. So the same controller runs once more for all links together, on what they have in common, and the links use
that rate in turn. The operator's `uplink_mbit` is its ceiling.

"In common" first meant the worst link but for f, which is what admission's backlog used. But then f liars and one slow honest link make a
validator refuse its members. It now means the best link but for f. Feigning a full line then takes 2f slow links, and hiding one f + 1 liars.

## What failed on the way

These are from the simulation in `crates/net`, with nine links that offer twice what a line of 1 MB/s carries, unless they name a scenario.

| Tried | What happened | Instead |
|---|---|---|
| A slowdown lapses after 2 s, whatever it has shown | The reports come too late for that. Each lapse let the backlog go at once: 57% of the packets overflowed, and votes waited 2.8 s at p99. | The rate rises evenly and then by what is delivered, and lapses only when nothing waits. None overflows, and votes wait 0.12 s. |
| Every broadcast starts with the same peer | A full queue dropped all that the last peers were sent and nothing of the first, so the links had no loss in common. With 40 validators the line slowed after 3 s. | The first place moves on, and it slows within a second. |
| Loss that has halved but is still there counts as not ours | Beside a TCP flow that was just starting, 35% of loss passed for a bad cable. In `narrow-one-uplink` the flow got 0.05 of its share. | Loss that lessens at all is ours, and the rate is lowered again. |
| While a test runs, follow the least that was delivered | Our own slowdown lowers that, so the rate fell to a twentieth of the line. | One measurement for each slowdown |
| A queue that shrinks proves that the path was full | Jitter of 200 ms passed that test by chance, and links stayed slowed for as long as it lasted. | Only a path that becomes clear does, or loss that lessens. |
| The line's loss is that of one chosen link | A link with ten packets often loses none, so slowing down seemed to cure 10% of random loss, for a quarter of the seeds. | The mean, but no more than one packet above that link's |

**The aim was to be back within 2 s of the cause's end, and that holds only for false alarms.** A test that fails costs 1 to 2 s at
70% of what was delivered. After a line has really been full, the rate passes the old line's within a second, doubles after about 2.5 s and is tenfold after 3.5.
To find out sooner that a line has grown, one must overfill it more often, and a TCP flow beside it pays for that.

## Repairs

Reed-Solomon costs a quarter of a millisecond for each decode, which two records of 17 bytes could force. Requests for single shards let a peer
buy 500 times its own traffic. Both could have been bounded, but we tried doing without. `heavy` has four validators at 300,000 tx/s and 1% lost.
`bursts` has ten at 40,000, and loses 1% in bursts of 5 ms. Both ran for 15 s on ten cores of a busy machine. The first row has LTO and older ordering.

| | `heavy` | Round trips for repairs, each second | `bursts` |
|---|---|---|---|
| Reed-Solomon, and requests for shards (adf62e6) | 992; 1,048 | 0.4 | 1,312; 1,240 |
| XOR, and requests for shards | 1,400; 1,496 | 1.9 | 1,616; 1,488 |
| XOR, and nothing is sent again | 1,704; 1,664 | 2.2, by the protocol | 1,200; 1,296 |
| **XOR, and a parcel that a report lacks is sent again** | 1,584; 1,240 | 1.7 | 1,432; 1,280 |

So XOR has a price: about 400 ms where links carry megabytes a second and lose ten times what carriers promise. At 0.1% a validator needs a round trip
once in five minutes, as before. We took it for work that follows the bytes, and for a library less. In bursts no parity helps, since a burst takes a whole batch.

Sending nothing again does as well in bursts, and worse under heavy traffic. What decided is a full line. Half of the packets are lost in
the second before it is slowed, and the protocol would fetch those batches from several peers over the same line. So a report has a bit for each of 64 parcels, and the sender decides.
That needs no record of its own, and a peer can no longer name what it is sent.

QUIC takes a few lost packets of full length for a path that has shrunk, and that happens in most overloads. Parcels that were already cut were then lost. They are now cut anew.

## Faulty peers and strangers

A table of costs in bytes had missed the decode, and each of 99 peers had 8% of the thread. Now the time is measured, in steps. Three things had to change so that
a step is short whatever a peer sends: a parcel takes memory only for the shards that came, it holds at most 256 frames, and the bulk stream is read in pieces. While writing the
liar we also saw that QUIC would send a bulk frame again for as long as the peer claimed to have lost it. That now has a credit.

Stateless resets needed a secret that outlasts both a restart and a change of keys, and their tokens could be collected. Since either side now dials, nothing needs them, and none is sent.

We first sent all packets by the listening socket, which gets no ICMP errors. But then all links share one send buffer, which by Linux's default holds less than one
broadcast to 99 peers. That socket is now only the second attempt.

The first version of cutting a parcel anew let a shard of another shape panic the receiver. The `datagrams` fuzzer finds that in seconds, and had not been run again after the change.

## Results

Each is from one run unless it gives several figures, without LTO, on a machine that was very busy.

| | At adf62e6 | Now |
|---|---|---|
| `detour`, 4 validators, 25,000 tx/s: the worst second | infinite | 1,312; 1,072 |
| Seconds to settle at 40,000 tx/s after a cut that heals 50 ms longer | 18 | 2.2; 2.2 |
| The same after half of the packets were lost on that longer route | | 1.7 |
| The same after the first crash with a new key | 32 | 2.2; 1.8 |
| A step of the clock by 300 ms | links crawl for 50 s | nothing |
| Seconds until the links are back after a new address; after a restart behind a NAT | over 150; over 200 | under 7; under 2 |
| One validator sends the packets that cost most: the longest gap between commits | 21,038 | 536 |
| Four that read nothing and report what they like: what the victim sends | 910 Mbit/s | under 0.1 |
| ICMP errors on every link and two floods at every port: the wait, which is 880 without | 29,824, from ICMP alone | 912 |
| `narrow-one-uplink`: the TCP flow's part of its fair share, which must be 0.25 | 0.31 to 0.52 | 0.42; 0.55; **0.07** |
| `liars --liars link-abuser --loss 0.1`, where the aim is 2,500 | | **6,368; 5,536; 13,440** |

**The TCP flow's share is not reliable.** A flow that is just starting keeps a third of our packets lost for seconds, however far we slow down. The
test rightly finds that this loss is not ours, and we then send as if it would last. Staying wary for longer after such a test gave 0.20 and 0.17, and made false alarms
last longer, so it is not in the code.

**The abusers miss their aim through the protocol.** Honest links keep their round trips, memory stays flat, and an honest validator sends 1.5 times as much as without liars.
But a liar that is over its budget is heard seconds late, by each validator differently, and until it is passed over it is a slow leader with a late lane. The first
run was far worse, with no commit for 31 s: a thread that gets less than two thirds of a core never spends its budget, so the liars' frames piled up without bound. A peer with 256 waiting is now not read.
The last figure is at 80d08ab. Another run there, in which other work left each ordering thread a tenth of a core, had no commit for 20 s and certified only 57%.

**A policer whose bucket is smaller than a batch is no better than before.** In the simulation about a third of the batches are on time, because each backlog has the rate
rise until it overflows the bucket again. Stating the rate is the answer to that.

## The constants

`crates/net` had 76 constants and has about as many, and it is **not smaller**, as it was meant to be. Without tests it went from 4,467 lines to about 4,700.
Reed-Solomon, the requests, the table of costs, the resets and the eviction of handshakes went. The line, the fresh ports and the peers' accounts, which now cover their frames too, came.

| Gone | Was for |
|---|---|
| `PACKET`, `RECORD`, `FRAME`, `DECODE`, `DECODED_SHARD`, `BUDGET_BURST` | guessing in bytes what work costs |
| `LEAST_LOSS`, `MOST_LOSS` | the amount of Reed-Solomon parity |
| `REQUEST`, `REQUEST_BYTES`, `MOST_REQUESTS` | requests for shards |
| `LONG_QUEUE`, `HEAVY_LOSS`, `LOSS_SAMPLE`, `DELIVERY_REPORTS`, `BASE_PERIOD` | when a path looks full |
| `FAIR_QUEUE_BYTES`, `RECOVERY`, `ISOLATED` | how far to yield, and how to come back |
| `USUAL_PACKET_BYTES`, `SHORT_FOR_LONG`, `ECN_CAPABLE` | a warning that the console gives too, and a socket option |

| New or changed | Value | Reason |
|---|---|---|
| `SUSPICIOUS` | 150 ms, 5% | Most changes of route and most bad cables stay below it, and cost no test. A wrong value costs a test, not a minute. |
| `FULL_AGAIN`, `SHORT_QUEUE` | 30 ms, 1% | Just above the usual jitter and loss, so that we yield before TCP does. |
| `PATIENCE` | 200 ms for the line, 800 for a link | More than one report; and the line's test comes first. |
| `WINDOW` | 400 ms | Holds two or more reports, so that the worst can be left out. |
| `SLOWDOWN` | 0.7, was 0.8 | A queue of ours then shrinks by 120 ms in a window, which jitter cannot hide. |
| `RISE`, `BOLDEST` | 0.4 a second up to 1.25; 3 | A line that is still too small queues about 100 ms before we hear of it. Fitted in the simulation. |
| `LAPSE` | 2 s; 8 s | One test can pass by chance. After two, members that were refused come back in a burst. Fitted. |
| `MODEST_BYTES` | 8 kB, was 48 | A queue in which we have five packets is not ours. |
| `JITTER_HALF_LIFE`, `FORGETTING` | 2 s; a thousandth | Several reports; and faster than clocks drift. |
| `BURST` | 10 ms, was 16 | Longer than the thread is busy with one pairing, and short for a policer. |
| `ENVELOPE_BYTES` | 48 | A stated rate is that of the wire. |
| `GROUP_SHARDS` | 16 | At 0.1% lost, one group in 7,000 needs a round trip, for 6% more bytes. |
| `LEAST_SHARD_BYTES`, `MOST_FRAMES`, `LONGEST_PACKET`, `LAST_PARCEL` | 512; 256; 1,500; 2³² - 2 | What no honest peer exceeds, so that a packet's work is bounded. |
| `MOST_RESENDS`, `LAST_CHANCE` | 2, was 3; 700 ms | A third of the peers then cannot double what we send; and the last copy leaves after an overflow has ended. |
| `KEPT_FOR` | 6 s | As long as a connection waits for any answer, so that no report decides how much we keep. |
| `FREE_BYTES` | 200 | Acknowledgements must not use up the credit for bulk frames. |
| `DATA_STALE_AFTER` | 10 s, was 1.5 | A batch is not said again, and the later ones are useless without it. |
| `ABANDON_AFTER` | 6 s, was 30 | Twice the silence after which a link is down, and soon enough after a new address. |
| `HANDSHAKE_TIMEOUT` | 4 s, was 8 | It now bounds the unfinished handshakes by itself. |
| `LISTENING_BUFFER_BYTES` | 512 KiB, was 4 MiB | Holds every validator's first packet, and no flood for long. |
| `STEP`, `TURN` | 0.2 ms; 1 ms | No frame waits long for the reading of others. [The budget](../crates/net/src/budget.rs) explains its own three. |

| As before | Reason |
|---|---|
| `FIRST_RATE_OF_ALL`, `FIRST_RATE_OF_ONE`, `LEAST_RATE`, `URGENT_OVERDRAFT`, `UNLUCKY_PACKETS` | No warming up; votes always pass; chance is not loss. |
| `REPORT_PERIOD`, `HEARTBEAT_PERIOD`, `PACKETS_WORTH_A_REPORT`, `SILENCE` | Reports ride with other packets, and a dozen unanswered ones mean an outage. |
| `PARITY_DELAY`, `MOST_REPEATED`, `LOCAL_ROUND_TRIP`, `PARCELS_A_SECOND` (was `PARCEL_TIME`), `LAZY_BYTES` | [Bursts, and packets saved](links.md) |
| `TURN_PACKETS`, `URGENT_TURN_PACKETS`, `RUN_PACKETS`, `READ_SLOTS`, `SLOT_BYTES`, `BUFFER_BYTES`, `INSPECTION_PERIOD` | Few system calls, and no peer waits long for its turn. |
| `MAX_FRAME_BYTES`, `QUEUE_BYTES`, `ENTRY_BYTES`, `STALE_AFTER`, `INBOX_BYTES_PER_PEER`, `MOST_PARCELS`, `SHARED_PARCEL_BYTES`, `MOST_SHARDS`, `BULK_WINDOW`, `LEAST_DATAGRAM_BYTES` | Bounds on memory |
| `REDIAL_PERIOD`, `ANSWER_TIMEOUT`, `LOOKUP_PERIOD`, `FEW`, `WARNING_PERIOD` | A healed network is noticed at once, and strangers fill neither the thread nor the log. |

The rest describe bytes on the wire, or a development network's delays.

## Tests that changed

`a_pause_on_the_way…` asked for one slowdown that was taken back, and now asks for none. The test of restarts now waits until both sides have the new
connection, since the side that restarted may have it first. `the_longest_frame_needs_no_round_trip_either` is as it was, but with XOR it holds for only 19 seeds in 20.
The test of a flooder no longer counts bytes, but charges it time.
