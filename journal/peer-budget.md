# One budget for each peer

**The problem.** At adf62e6, 33 liars among 100 could halt the chain with two fixed messages. One was a TC in which each had signed a true group of
its own and only the last group was false, so it took 34 pairings to refute. Nobody was charged for pairings, on the argument that a liar becomes a
suspect and is then not listened to. The other message was a good vote for view 1, which cleared its sender in any overdue view, and the TCs made
every view overdue. With real cores and 1.1 ms for a pairing, a review counted 1 block in 120 s. A frame of 2.2 million empty envelopes was a second
way in, since it was charged only after it had been decoded. The links kept a budget of their own, in made-up bytes.

The class is work that is charged to nobody, under a bound that another rule lifts. The simulator could not find it, because nothing took time there.

**The decision.** [The protocol](../crates/consensus/README.md#4-budgets-throttle-and-never-cost-a-vote) has the rules. In short:

- A peer has one account of measured time, for its packets, its frames and the pairings that it causes in vain.
- A pairing that teaches the validator something is nobody's to pay. Any other is charged to the sender of what was false, also when it is done later.
- Every step is short, or is short unless it brings news. The search of a spoiled sum goes four pairings at a time, and frames are refused by their lengths and counts.
- A suspect is never cleared.

**Since then,** the fine for a failed check is gone, and a suspect gets no turn as leader. [Another page](liars.md) says why. And [proven flooders are cut off](bugs/k14-flooding-liars.md), while ordinary peers never wait.

## Options

**Charge every pairing to whoever set it off.** Among 100 busy peers a share lets one get 3 ms ahead, which is two pairings. So whoever completed a quorum would
wait. [We had met that before](flooding.md#found-on-the-way), and did not build it again.

**Fines alone** ([`experiments/peer-budget`](../experiments/peer-budget)). We hoped to delete the rule that a suspect's certificates are dropped. So we first
checked them like anybody's, and made a peer wait 100 f times as long as a failed check took. That does bound the thread's time. But a peer that waits is late with
its batches too, and later at one validator than at another. So the liars' lanes behaved like a withholder's, and voters had to fetch in most views.

| `false-certifier`, 16 validators | Fines alone (8eec235) | Certificates dropped, and 20 f (chosen) |
|---|---|---|
| `forecast --processors --seconds 30`: blocks a second | 3.2 | 4.5 |
| The same: p99, ms | 1,623 | 1,177 |
| `run scenarios/liars.toml --loss 0.1`: blocks a second | 3.1 | 4.4 |
| The same: worst member's p99, ms | 3,136 | 1,480 |

Each is one run. Without liars it gave 5.5 and 1,016, and as many bytes on the links. On a machine that other work kept full, the chosen rule gave 7,840 ms. A driver
that ignores the charges, as the review's test does, was halted again. So the rule stays. It is what keeps an attack cheap, and the budget is what bounds it if such a
rule has a gap. What did go is the clearing of suspects, the timer for their deferred signatures, and two of the three copies of the accounts.

**A TC that takes one pairing.** Validators could sign their timeouts again whenever they learn of a higher QC, so that a TC has one group. That would remove the last long
step that a liar can cause. But it adds a round to failed views, and changes the safety rules and every bound. We did not build it. The secret order costs one signature,
and refutes the false TC in 1.5 to 2 pairings on average.

**Decoding long frames on another thread.** Decoding takes up to 10 ns a byte, so a frame of 2.2 MB took 15 ms. A second thread would need its own queue and its own
bound on what waits. Only a page of blocks is ever that long, so each kind got its own limit instead, and a long page must have been asked for.

## What each step can cost

`cargo test --release -p tallyrun-node --test peer_costs -- --nocapture`, among 100 validators, without link-time optimisation, on an EPYC that other work kept full.
Times are the thread's own. Pairings are counted, and each adds about 1.4 ms. Each row is the worst of its kind. The links' steps are in [their page](links.md).

| The peer sends | Bytes | Decoding, ms | Longest step after that, ms | and its pairings | Who pays for those |
|---|---|---|---|---|---|
| A false QC, alone or in a timeout | 254 | 0.01 | 0.02 | 1 | the sender |
| A false TC with a true group for each liar, alone or in the answer to a probe | 3,854 | 0.01 | 0.12 | about 2 | the sender |
| A TC of 34 groups with 34 honest timeouts, and one group false | 3,852 | 0.01 | 0.15 | 17 on average, up to 34 | the sender |
| A true TC of 34 groups, or the timeout that completes one | 3,852 | 0.01 | 0.21 | **34** | nobody; once in a failed view |
| A TC that is all groups | 245,910 | 0.55 | 0.19 | 0 | |
| The vote that completes a sum with 33 bad ones | 132 | 0.00 | 0.05 | 4, of 133 in all | the 33 |
| A second vote in a view | 132 | 0.00 | 0.01 | 2 | the sender |
| The endorsement that completes a quorum | 265 | 0.00 | 0.03 | 1 | nobody |
| A proposal with a false state certificate | 3,905 | 0.03 | 0.21 | 1 | the sender |
| A proposal that is all lanes | 245,972 | 2.5 | 0.16 | 0 | |
| A batch of 16,380 empty envelopes | 16,486 | 1.1 | 0.07 | 0 | |
| A batch of more, which is refused | 1,032,299 | 0.08 | | | |
| 2,048 empty batches | 208,901 | 2.1 | 0.18 | 0 | |
| Acknowledgements, or a request for batches, that fill a frame | 245,741 | 0.45 | 0.01 | 0 | |
| A false epoch that is all seats | 1,032,389 | 1.8 | 4.4 | 1 | the sender |
| An offer of a snapshot that is all links | 1,036,018 | 2.2 | | on another thread | |
| A piece of a snapshot, or a page of history | 1,032,201 | 0.11 | | | |
| A release with a long name | 245,765 | 0.02 | | | |
| A probe, or any query | up to 3,604 | 0.03 | 0.01 | 0 | |
| If asked: a page of 384 blocks with a false QC | 1,475,020 | 10 | 0.14 | 1 | the sender |
| If asked: one block that is all benched validators | 2,223,490 | **37** | 0.02 | 0 | |
| If asked: 384 true blocks, all new | 1,475,020 | 10 | 56 | **385** | nobody; only while catching up |

A query is answered on another thread, under a budget of its own. With 11 MB of history, the longest answer was 8.2 MB of batches, and a page of history was 2.3 MB.

The fuzz target `peer_costs` starts from small copies of these frames, and keeps whatever takes more pairings, allocations or memory than any frame of its kind before.
In half an hour on one core, at about 8eec235, it broke no limit. But it found a page of blocks that allocates five times as much as the worst that we had made by hand. The block that is
all benched validators, which we added to the table after that, does the same.

## How long an honest peer waits

    cargo run --release -p tallyrun-node --example under_attack -- 8

One real validator has a genesis of 100, and 33 liars send it one of the frames above as fast as it takes them. Ten honest peers each send a batch, a QC and a probe twenty times a second.
What is timed is the whole way to the probe's answer, which takes 4.4 ms when nobody attacks. The aim is 20 ms for 99 in 100, and 100 ms for all.

At 8eec235, with turns of 5 ms, five attacks at a time on an otherwise idle EPYC of 32 cores, no message took over 94 ms. But 18 of the 26 attacks missed the 20 ms, the worst with 48.

**The aim is still missed.** At 8338c7a, for 7 s each, four at a time and beside a network of 16, 9 of 23 attacks missed the 20 ms, and one the 100.

| The liars send | Median, ms | p99 | Longest |
|---|---|---|---|
| Nothing | 4.7 | 10.5 | 31 |
| Batches of empty envelopes, empty batches, pieces, pages of history, releases | 6.5 to 6.6 | 11 to 12 | 36 |
| Probes or queries | 6.2 to 8.9 | 14 to 17 | 42 |
| False QCs | 7.4 | 26 | 49 |
| False TCs | 7.6 to 7.9 | 33 to 35 | 71 |
| TCs, proposals or blocks that are one long list | 6.9 to 9.7 | 30 to 36 | 57 |
| Offers of snapshots that are all links | 7.2 | 49 | 81 |
| False epochs that are all seats | 7.1 | 98 | 131 |
| All of these | 7.0 | 20.4 | 52 |

We have not found where the rest goes. The opening volley, in which each liar has a whole budget, weighs much in so short a run. And this validator has no quorum, so it
checks the good votes that the liars send between their frames, four pairings at a time.

## With 100 real validators

**This fails on one machine.** `run scenarios/liars.toml --loss 0.1 --validators 100` on 32 cores is at the machine's limit without liars: 3.5 blocks a second, and a p99 of 2,304 ms.
With 33 `false-certifier`s at 8338c7a the machine was full, the median was 30 s, and members were left without answers, which the lab reports as violations of P5. Fines alone had failed in the same way.

We have not separated the causes. The liars' volleys to 67 peers each take the same machine's time, as do 67 searches of 133 pairings. But the logs also show many silent leaders and missing batches,
so the wait that follows a liar's first offence, which is 4 s or more at this size, probably adds to it. The forecast below, in which each validator has its own processor, shows such a loss too, but no stall.
A smaller fine is the first thing to try, and a run on many machines the way to tell.

On 100 machines of 4 cores, at d98ad6f and 40,000 transactions a second, the same 33 liars stopped nothing. Every transaction was certified, and
the ordering thread took 0.22 of a core against 0.19 without liars. But the p99 was 3.4 to 4.8 s in each of the first five seconds, and under
1.75 s only from the tenth, so the worst member's was 4,608 ms over 20 s. The collapse was thus the shared machine's, and the slow start is ours.

## Peers that are heard late

A peer that floods its links is read only as fast as its budget allows, so all that it says arrives seconds late, and at different times for
different validators. It is neither alive nor dead. With 5 `link-abuser`s of 16 on one machine the worst member's p99 was 13,568 ms, and with 3 of
10 on machines of one core each it was 15,872. Members whose home was honest fared little better. Before leaders ordered on trust it was 5.5 to 6.4 s.

No honest peer was made to wait for its budget. The logs show a liar's lane coming late to several honest voters, one or two of which then time out with
`missing_batches` in an honest leader's view. The liars' votes are late too, so the view needs every honest vote, and fails. We have not found why the
leader's answer does not reach those voters in time.

A fine for undecodable frames would silence this liar, which sends empty ones. We did not add it, because the next liar would send frames that decode.

## The simulator

Honest machines now have a thread on which a pairing takes 1.4 ms, a signature 0.3 ms, and a message 10 us and 3 ns a byte. Their peers' messages wait in the validator's own
queue. The adversary can send a forgery up to 1,001 times, since one liar of four must be able to cause what 33 can.

With the weakening `budget` of `experiments/weakened-rules`, which checks whatever a suspect sends and charges nobody for pairings, `sim --adversary --validators 4` failed at seed 452:
a proposal with a false QC, 1,001 times over, made an honest leader's view last 25Δ. Unweakened, adversarial seeds 0 to 10,999 and ordinary ones 3,000 to 5,999 pass. With fines alone, ordinary
seed 529 had missed the 5 s of recovery. It has three lane-forkers and no suspect, and a lane waited behind a failed honest view.
`forecast --processors --cases false-certifier --seconds 12`, with 33 liars among 100, gives 3.3 blocks a second and a p99 of 1,804 ms, against 5.7 and 1,008.

Two checks had to move, and no bound did.

- Δ was always meant to include the handling of a message, which used to take no time. So the adversary may now delay an honest message by 20 ms less than before.
- A validator had to count a quorum's signatures in the very turn in which it got them. If they spoil a sum, it now has until the end of the search.

And one is new: a seed fails if an honest validator ever makes another wait for its budget.

## Wrong guesses

- That a budget would make the rules for suspects needless, as told above.
- That flooders are always over their share, and so always go last. On a machine that gives the thread a third of a core, nobody ever reaches a share of two thirds. A flood of
  probes then went ahead of an honest peer's QC for seconds, because the QC was expected to take longer. Now waiting works off that handicap, ordinary messages have none for their
  pairings, and a peer whose frames pile up is not read, whatever its account says.
- That turns of 5 ms were short enough. A message and its answer meet two or three turns, and as many rounds of reading every flooder's socket.

## What is left

- Each liar's first offence in ten minutes is not stopped. If all 33 spoil one sum, its certificate is 133 pairings late, although other messages go on meanwhile.
- Proposals that wait for their parent, and messages that wait for their epoch, are checked in one step when it comes. That is about one failed check for each liar who is not yet a suspect.
- Sending the answer to a probe is charged to nobody, and nor are the polls that a flood sets off.
- Pieces of snapshots and pages of history go to their threads through one queue for all peers. Liars can fill it while that thread is busy, and an honest reply is then asked for again.
- A validator that commits a page of 384 blocks at once allocates 100 MB on the way.
