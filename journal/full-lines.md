# Full lines

**The problem.** After [the links' tests of slowdowns](links-rate.md) and [the window of results](overload.md), `narrow-uplink` still failed on quiet cores: about 5,000 tx/s where 6,000
are asked, a gap of 3 s, envelopes that expired, and a tenth of its share for the TCP flow beside it. We had blamed the busy machine, and the links' habit of calling a line free.

**The answer.** The links send again only the shards that were lost, and keep a line slowed once it has been full. A validator admits what keeps its line just busy. And on a full
line the protocol stops saying what is already on its way. [The links' page](../crates/net/README.md) and [the architecture](../crates/admission/README.md#capacity) have the rules.

## What the traces showed

We logged the line's state 20 times a second and the window five times. The emulator counted each machine's bytes by kind, and each leader logged what it held and ordered of each lane.
The line carries 1,000 kB/s. Before the fault a validator's links send 2,400, its API 1,100 and its members 700.

| What we saw | Why | Now |
|---|---|---|
| Almost nothing was executed in the first ten seconds. | Two thirds of the packets are lost in the second before the line is slowed. A parcel was then sent again whole, twice, while a third were still lost. That tripled the bytes and completed hardly any parcel, so the protocol fetched it from two peers more. | A report names the shards that are lacking. |
| Lost packets made QUIC shorten its packets, so parcels were cut anew and began again. | It takes losses for a path that has shrunk. | All packets fit into 1,280 bytes. |
| Floods of 2 MB in the middle of the fault | A slowdown lapsed after 2 s, while a stalled chain left the line idle. | It lapses after 8 s. Only a running test or a queue counts as a congestion, so the longer lapse costs a healthy network nothing. |
| At nine times the load, one validator sent 12 MB/s into a line of 0.4 for 17 s. | Its API had overflowed the line during the test, so a loss of 62% counted as not ours. The next sign needed 1.5 times that, and 5% more. | The sign is twice as many lost for each that arrives, which can always be reached. |
| One validator kept up a loss of 25% for ten seconds. | The same verdict, after its members' burst. It then went back to the rate that had filled the line. | On a path that has been full, the rate stays low, and the verdict fades within seconds. |
| The rate stayed at 200 kB/s for five seconds. | It rose by a share of what was delivered at the last slowdown, when others had had the line. | It rises by a share of the most that was lately delivered. |
| Views failed although their blocks were empty. | With 40% lost, one vote in six loses both copies. | Urgent frames go up to four times. |
| The link's queue swung between nothing and 1.5 s. | The window followed the results of the last 2 s, which come in lumps, and on full lines take longer than that. | The window follows the queue. |
| A lane had a hundred batches a second, each with its header. Acknowledgements took a tenth of the line. | Their periods suit an ample line. | Both wait Δ/2 on a full one. |
| A batch of 120 kB went to everybody once a second, and gaps were asked for while they were closing. | The protocol took late for lost. | On a full line it waits. |

## Step by step

Each figure is one run of `narrow-uplink` with a fresh seed, without LTO, on twelve cores that nothing else used but, in the second and third rows, one run of half the load. The limits are in the first row.

| Each row adds to the one above | tx/s | Longest gap, ms | The worst flow's share | Expired | p99 afterwards, ms |
|---|---|---|---|---|---|
| *Asked* | *6,000* | *3,000* | *0.25* | *0* | *2,000* |
| As it was | 5,077; 4,833 | 2,956; 2,880 | 0.21; 0.10 | 0; 61 | 3,376; 3,216 |
| Repairs by shard, and a window that follows the queue | 5,503 | 3,257 | 0.18 | 583 | 3,568 |
| The slowdown lasts, all parties stop at a queue of 2Δ, and no batch is asked for before 8Δ | 6,276 | 3,466 | 0.29 | 0 | 1,848 |
| Urgent frames go more often | 6,312 | 2,262 | 0.16 | 0 | 1,528 |
| Fewer batches | 6,993 | 2,374 | 0.28 | 0 | 1,448 |
| A voter asks the leader again before its vote (see below) | 6,422; 5,547 | 2,838; 2,984 | 0.16; 0.18 | 0; 0 | 2,224; 2,880 |
| Fewer acknowledgements, and earlier reports | 7,258; 8,703; 7,639 | 2,117; 2,462; 2,655 | 0.29; 0.21; 0.23 | 0; 0; 0 | 1,952; 1,864; 1,544 |
| **The rate rises by 0.16 a second, and not 0.25** | 7,000; 6,657; 6,974; 6,943 | 1,909; **3,070**; 2,556; 2,868 | 0.26; 0.34; 0.32; **0.247** | 0 in all | **2,040**; 1,520; 1,656; 1,584 |

So **three runs in four still miss,** each another limit, by about a fiftieth (seeds 1298981281, 3147580683 and 141131613).

**What failed.**

- The second row made nine times the load far worse, since reliable repairs feed a flood for as long as a wrong verdict lasts.
- The first window on the queue let light parties in however long the queue was. With 300 kB pending, nearly every party is light.
- A voter on a full line need not ask the leader for a batch, which is nearly always on its way. That gained a tenth. But liars could then acknowledge a batch that its author withholds,
  and fail every honest leader's turn, so we took it out again.
- Slowing down at the first report of any loss made packets that overtake each other cost a test. Now only a loss of a quarter skips the wait.
- Two or three runs at once on those cores gave a `gathering` of 28 to 43 ms, and less throughput. The table has none of those.

## The other scenarios

| With the last row's links | Asked | Measured |
|---|---|---|
| `narrow-curve`: goodput at 1, 2 and 4 times what half the line carries | 12,600; 6,300; 3,150 | 17,747; 9,352; 4,446 |
| Its longest gap, nine times the load included | 5,000 | 3,100 |
| `narrow-one-uplink`: the flow's share, in two runs | 0.25 | 0.46; 0.41 |

Just before that row, `detour` with 4 validators and 25,000 tx/s had a worst second of 996 ms. A transfer settled within 1.7 s of an outage or of heavy loss, also when the route was then longer.
Links were back within 6 s of a new address, 2 s of a restart behind a NAT, and 9 s of that NAT's forgetting them. In `narrow-curve`, which asks nothing for it, the worst flow got only 0.16.

## The giant's second flood

In `overload` the giant's home takes 35,000 transactions before any lag shows. Their results then came within 1.5 s, so its window was 23,000 while the lag was a second, and it took as much again.
The small members with that home waited behind both. Now a lane's own results count for less once it has caused more than Δ of the lag.

| The window shrinks | Small members' p99 beside the giant (under 4,000) | The worst member's certified share in the burst (0.25) |
|---|---|---|
| Never | 3,376, and [up to 4,800](overload.md#a-giant-keeps-what-it-has-seized) | 0.33 |
| With all of the lag beyond Δ | 2,624; 2,624 | 0.26; **0.21** |
| **With the lane's own part of the lag beyond Δ** | 2,288; 2,624; 2,576; 2,624; 2,352 | 0.25; 0.29; 0.30; 0.31; 0.34 |
| With its own part beyond 2Δ | 3,216; **4,576**; 3,696 | 0.33; 0.28; 0.34 |

The two limits pull against each other. The largest member gets its quarter of the burst only by what its home seizes at first, since a fair share would be a twentieth.

## What was deleted

| Gone | Measured |
|---|---|
| The reliable stream for bulk frames, with its credit against false claims of loss, and its reading in pieces | With repairs by shard, 20,000 bulk frames arrive in order through a loss of 30%, and 24 MiB still take under 3 s. They cost a sixteenth more bytes, for parity. |
| The search for a path's packet size, and the cutting of parcels anew | A validator sends 13 to 31% more packets, repairs included. Its ordering thread took 0.167 cores against 0.152 in `bad-day`, and 0.145 against 0.160 in `overload`. We have not measured 100 validators. |
| Marks of congestion (ECN) | In the simulation they shortened a vote's median wait from under 50 ms to under 20. No real run met a router that marks, and one that would now drops. |
| Counting a line as full while the window is | A line that is kept busy stays slowed by itself. |

**`crates/net` is still not smaller than at adf62e6.** Without tests it had 4,426 lines then and 4,820 before this work, and has about 4,790. Of those, 136 are a test that the count
takes for product, and about 200 are the peers' budget, which was 43. Repairs by shard and the order of bulk frames took back most of what the stream had cost. Admission is not smaller either: without
the ingress it had about 950 lines, and has 1,150, with the passes and the named refusals.

## The constants

These have changed since [the last list](links-rate.md#the-constants). [The limiters](overload.md#the-limiters) are the same, but the window for lines has another clock.

| Gone | Was for |
|---|---|
| `MOST_RESENDS`, `LAST_CHANCE` | sending whole parcels again, the last time after an overflow had ended |
| `FREE_BYTES` | the credit of the bulk stream |
| `LEAST_DATAGRAM_BYTES` | packets of several sizes |
| The first `LAPSE`, of 2 s | a test that passes by chance |

| New or changed | Value | Reason |
|---|---|---|
| `RESENDS` | 2 bytes for each | It is enough where two packets in three are lost, and a third of the peers cannot double what we send, [if the others get parity](#what-lying-reports-could-do). |
| `MOST_LACKS` | 64 | As many parcels as the bitmap had, in half a packet |
| `KEPT_FOR` | 8 s, was 6 | One second's overflow takes that long on an eighth of the line. |
| `PACKET_BYTES`, `DATAGRAM_BYTES` | 1,232; 1,194 | What IPv6 guarantees |
| `HEAVY_LOSSES` | 14%, 27% | Where two copies, and then three, are all lost one time in 50 |
| `OVERFLOWING` | 25% | Packets that overtook each other looked like 11% at most. |
| `RISE` | 0.16 a second, was 0.4 | Fitted: it trades our throughput against a TCP flow's. |
| `MEMORY` | 0.9 | One burst of others' traffic says little about a line's capacity. Fitted. |
| `BULK_WINDOW` | 8 MiB, as before | It now bounds parcels and not a stream. |

## What lying reports could do

Somebody who had not written these rules attacked them in the links' simulation, with three liars among ten validators.

| The attack | What it did | Now |
|---|---|---|
| Liars ask for the last 64 urgent parcels in every report. | They paid with credit that batches had earned, and urgent shards do not wait for the line. On a line with a twentieth to spare, batches were 5 s late. On a full one, honest peers got 44 kB/s and not 99. | Each class has its own credit. No backlog forms on the first line, and on the second they get 83 kB/s. |
| A bulk frame has begun, and the link is too slow for its batches. | That frame never got another turn, and only the oldest parcel was ever given up for its age. So 4,096 were kept: 448 MB for one peer, with batches of 100 kB. | Every parcel is given up for its own age, and it takes 19 MB. |
| Liars ask for everything again. | Between continents we send 1.7 times as much. Within one building honest peers get no parity, and with batches of up to 2 kB it is 2.0 to 2.3 times. | Still so. Less credit would cost frames on a path that really loses two packets in three. |
| Reports and shards with numbers at their edges | Nothing, in 60 runs of 10 s | |

Two more things need no lie in a report.

- A bulk frame that is on its way when a link goes down is lost, and later ones arrive. The stream used to outlast such an outage.
- A step costs its peer more the more others are using the budget. With the budget alone, and 33 peers that use their shares, an honest peer's step of 10 ms put it over half of its budget
  for 260 ms, and one of 5 ms only just. With strangers at 66 sockets too, 2 ms were enough. Meanwhile its lane is not trusted. We did not try this on a validator.

## What is left

- The first ten seconds of a sudden shortage still go to what was admitted in its first second. No report can come much sooner, and the members' own uploads fill the line for three of them.
- If over a tenth of the packets keep being lost on a line that has really been full, it is tested every few seconds until that loss ends. No test covers that fading.
- **Ten seconds after heavy loss the worst member can still wait over 2 s, and the cause is the client.** In `bad-day`, seed 2631691617, all routes are 50 ms longer by then, and the worst second
  already takes 1.6 s. During the loss each client rightly finds that about nine of 16 validators, often its home, are overtaken. It avoids each for 2 to 8 s from when it learns that, or for longer
  after earlier faults, and trust then takes 7 s to grow back. Meanwhile its envelopes go to far validators. In a run of 46 s with two such faults, the worst member waited 1,856 and 2,128 ms
  from 10 s after them, and 1,528 and 1,664 with a client that blames nobody. Excusing a home that had been silent gained nothing. Shorter penalties would help a validator that sits on envelopes, so we left them.
  The home has since been given [all its trust back](liars.md#a-home-that-was-wrongly-blamed) with its first success, but that seed still gave 2,704 ms, beside another run.
- `mayhem` seemed to take over 5 s to recover. Each such figure counted from the end of a fault that a partition outlasted by 3 to 4 s. From the end of the partitions it took 1.6 to 2.6 s
  (seed 3237988208, with `--matched`). The report now says when that is so.
