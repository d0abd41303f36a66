# When the first client gave up on a validator

**The problem.** The number that counts is the worst member's p99, so a member whose validator is dead, paused or
censoring has to move within a second or two. But a second copy of an envelope costs every validator as much as the
first, and to each client an overloaded or stalled network looks just like a failed validator. A client that moves
quickly therefore multiplies the load exactly when there is no room for it.

**The answer.** The first client moved only when another validator, a *witness*, said that the chain had gone on without
the envelope, and it rationed its copies. That kept a liar's members under 4 s, and could not get them to 2 s.

**Since then,** this policy is gone. [Standbys](standbys.md) replaced it in f7268ed. On this page a "standby" is only a
near validator to which the client moved after the fact, and a member's *home* is the validator next to it.

## What it did

- A **ping** every 250 ms on a link that was in use told a paused validator from one that was waiting
  for a block.
- The client learned the usual **lag**, from sending an envelope until the certified time of its block. A
  validator that answered pings was **overdue** once a witness had executed a block that was made 550 ms later
  than that. The six nearest validators were asked together, from shortly before this could be so, and one
  yes was enough. A false yes cost copies, and never a wrong answer.
- One such verdict moved every envelope that waited on that validator to those six, whose connections were
  open by then. Later envelopes went to the nearest validator that was not under suspicion.
- A home under suspicion got one envelope as a **trial** every 2 s. If it had only been silent, another validator got
  the envelope at the same time, and one answer cleared it. If it had been overdue, the copy left 500 ms later. The home
  then needed four envelopes in a row in blocks that were too early to be the copy's doing, and eight the next time.
- A validator that held envelopes for 300 ms beyond the round trip, and then reset the connection or refused, was
  overdue too when it did so for the third time with under 10 s between. A review had found that such a one counted as
  merely silent for ever.
- A **window** bounded the envelopes on their way. Trouble halved it, down to 512, and a success added one.
  Copies beyond the first came out of a **stock** of 512, to which eight successes added one.
- While results came slowly [the client waited longer](client-overload.md), and a verdict moved only its own envelope.

## Leaving a liar

On real machines, the members of a liar that withheld its batches, forked its lane or sent bad signatures had a p99 of
[over 7 s](withholding.md). Runs on one machine showed less, because a member there reached any validator at
no cost. So we first made the lab's members pay the delays, and then wrote down every envelope's way.

The earliest client chose two validators at random when one was overdue, stayed with whichever answered
first, and went home after one success. We had expected far validators and cold connections to be the
trouble, and they do cost time. But reading the code showed something worse: **an answer says nothing about whose
lane was ordered.** Any validator reports on an envelope once another has got it into a block, so a liar
could win the race and be chosen. A verified read cleared a validator of suspicion too. For the same reason, a trial
that also goes to a standby at once proves nothing. Only the block's time tells who did the work, which is why the home
got a head start.

The table shows `tallyrun-lab run scenarios/liars.toml --liars KIND --validators 22 --rate 3000 --seconds 40`, on a
32-core machine with other work on it (load average 30 to 100). The first two rows have the same validators and seed 1.
Consensus was improving meanwhile, and the third row has later validators.

| Client | Worst member's p99 with `withholder`, ms | With `lane-forker`, ms | With `bad-signer`, ms | Extra submissions |
|---|---|---|---|---|
| The earliest client | 6,400 | 6,272 | 7,008 | 11-12% |
| Moves to the nearest five, on a witness's word, with trials | 3,184 | 2,896 | 3,280 | 9-12% |
| and does not go back to a standby that was overdue (seeds 1 and 3) | 2,944; 3,248 | 2,944; 3,120 | 3,392; **4,016** | 10-17% |

With 100 validators, at the scenario's own rate and length, one run of seed 1 gave for each kind:

| The p99 of | With `withholder`, ms | With `lane-forker`, ms | With `bad-signer`, ms |
|---|---|---|---|
| worst member | 3,616 | 3,168 | 3,424 |
| median of the liars' members | 2,702 | 2,591 | 2,495 |
| median of the others | 1,717 | 1,715 | 1,768 |

From 10 s after `crash-third` had killed 33 of 100, the p99 was 1,680 ms. A healthy `quayline-local` of 25 s sent 0.0%
of extra copies, as did `burst`, and `backlog` met every expectation. Three runs at 100 validators with a load average
of 94 to 144, of a build one small change earlier, were far worse for everybody. They gave 4,960 ms against withholders,
3,008 after the crash, and 21,760 for `quayline-local`, whose members then submitted each envelope 2.3 times.

These things went wrong on the way.

- **A liar could again make the client wait longer.** The usual lag was an average that rose by a little with each
  envelope. So it rose a lot with fifty that had waited at a liar, and the next liar was given longer. We then counted
  such an envelope from its move, and let the usual lag grow by 100 ms a second at most.
- **Liars who fork their lanes passed four trials**, since their lanes work for seconds on end, and so drew members back
  from a good standby. That gave 4,384 ms at 100 validators over 40 s. A standby that had been overdue then had to wait
  two minutes for a trial.
- **Five copies are a storm when the chain itself is erratic.** With a stock of 1,024, a run in which
  honest lanes waited up to 11 s had 225% of extra submissions. We halved the stock, and gave it
  out more thinly as it ran low. Validators also began to check identical copies in one group only once.
- **A stock that thins out fails the third move.** Two later runs against 33 bad signers gave 6,048 and 6,432 ms. We
  explained that by counting, not by tracing. A move takes some 70 envelopes, one member in nine has two liars nearest,
  and its third move had only one extra copy left for each envelope. So in most runs some member waited twice for one
  envelope. We then refunded copies that were ordered promptly, which an overloaded network never does, and thinned the
  stock only when half was gone. The next run gave 3,824 ms.

We took six standbys because, with 32 liars among the other 99, five are all liars for one member in 350. That is in one
run in ten. Six are all liars for one member in 1,200.

We did not build sending copies elsewhere until a new standby has a record. While others have the envelope too, it can
earn none, and judging each envelope by its block's time would condemn honest standbys whenever a view times out. So a
member whose nearest standby lied as well paid a second time. Nor did the client keep connections warm, since a near one
opens in 100 ms, while the client waits for the witnesses anyway.

## The witness

The figures from here on are those of the earliest client, unless they say otherwise.

`experiments/client/crowd.sh 7 1000 8 1.8` sends 8,000 envelopes and pauses three of seven validators
for 1.8 s. Each variant ran three times, in turns, on a busy 32-core Xeon.

| The client goes by | Extra copies in the lanes | p99, s |
|---|---|---|
| timer alone (`no-witness.patch`) | 1,624; 1,736; 1,706 | 2.69; 2.80; 2.72 |
| timer and witness | 916; 660; 824 | 3.01; 2.70; 2.76 |

The witness halves the copies, and costs little or no time. We take the remaining copies to be those of the paused
validators' own members, who are right to move.

## Overload

The earliest client passed its tests and the fault scenarios, and then collapsed at 70,000 single-transfer envelopes a
second. The test is `crowd.sh 8 70000 6`, which sends 420,000 envelopes with a deadline of 40 s. Each row is one run, on
the same machine at a load average over 100.

| Client | Envelopes certified | All calls ended after | Peak memory |
|---|---|---|---|
| at first | 150,196 | 99 s | 3.4 GiB |
| with the window, and silence counted in the client's own ticks | 153,750 | 59 s | 1.6 GiB |
| and no async locks | 398,783 | 53 s | 1.5 GiB |
| and the validator caching old blocks' results | 420,000 | 26 s | 1.3 GiB |

Our guess was a storm of retries, which is why we added the window. That was the smaller part. The clue was that the
process missed its own deadlines while using less than a core. Certificates, new connections and the witness
were each behind a fair async mutex, which hands over to one waiter for each trip through the run queue, and that queue
was by then very long. They were changed to share a cell that releases everybody at once. After that, the profile
showed validators decoding a whole block for each late question about one envelope.

The scripted validators in `crates/client/tests` caught an earlier mistake. A home that failed
*quickly*, with a short `retry_after` or a premature expiry, was chosen again for ever.

## What it cost

These ran three times each on a quiet 32-core EPYC, with the clients on four threads. Every envelope was certified.

| Arguments of `crowd.sh` | Envelopes open at once | CPU for an envelope | Memory | Extra copies | p99, s |
|---|---|---|---|---|---|
| `8 40000 5` | 64,540-67,446 | 103-114 us | 531-534 MiB | 2-4% | 2.57; 3.23; 3.04 |
| `8 70000 5` | 193,527-210,959 | 120-128 us | 1.1-1.2 GiB | 3-4% | 12.00; 11.56; 12.68 |

At that cost both rates are more than four threads can do, so these waits include the client's own queue. An envelope
took two requests, for the receipt and for the result, and about a quarter of the CPU went to the system's allocator.
For comparison, a member that gathers transactions for 25 ms sends 40 envelopes a second.

Later, beside other work, the client with six witnesses took 115 and 123 µs for an envelope at `8 40000 5`, where the
earliest took 110 and 127. At `8 70000 5` it took 180 µs against 140, with every late envelope listening to five
witnesses. When only the oldest 128 did, it took 152 and 161 µs, with a p99 of 15 and 18 s against 14. With the pause
above, the two clients sent 2,175 to 3,943 and 2,120 to 3,512 extra copies.

## What was left open then

A liar's members could not get to 2 s this way. The verdict had to wait as long as an honest validator may
take, about 1.8 s while leaders waited for acknowledgements, and the result took another 1.3 s or more. Only copies sent
before there is any evidence would do, and we thought that they would multiply everybody's load.

One lying witness could make a member leave an honest but slow home. The stock
bounded the extra copies that this cost, except that those which were ordered promptly were refunded.

A validator that slowed down a little at a time could teach its members a usual lag of 2 s, and so to wait about
3.5 s before they moved. And one that answered connections quickly from a near address attracted members.
