# When the client gives up on a validator

## The problem

The number is the worst member's p99, so a member whose validator is dead, paused or censoring has to
move within a second or two. But a second copy of an envelope costs every validator as much as the
first, and an overloaded or stalled network looks, to each client, just like a failed validator. A
client that moves quickly therefore multiplies the load exactly when there is none to spare.

## What it does

- A **ping** every 250 ms on a link that is in use tells a paused validator from one that is waiting
  for a block.
- The client learns the usual **lag** from sending an envelope to the certified time of its block. A
  responsive validator is **overdue** once a **witness** has executed a block that was made 550 ms later
  than that. The six nearest validators are asked together, from shortly before it can be so, and one
  yes is enough. A false yes costs copies, never a wrong answer.
- One verdict moves every envelope that waits on that validator to those six, whose connections are
  open by then. Later envelopes go to the nearest validator that is not under suspicion.
- A suspect home gets a **trial** every 2 s. If it was only silent, another validator gets the envelope
  at the same time, and one answer clears it. If it was overdue, the copy leaves 500 ms later, and it takes
  four blocks in a row that are too early to be the copy's doing; eight the next time.
- A validator that holds envelopes for 300 ms beyond the round trip and then resets or refuses is overdue
  too, the third time with under 10 s between. A review found that it stayed merely silent for ever.
- A **window** bounds the envelopes on their way. Trouble halves it, down to 512; a success adds one.
  Copies beyond the first come out of a stock of 512, to which eight successes add one.
- While results come slowly [it waits longer](client-overload.md), and a verdict moves only its own envelope.

## Leaving a liar

On real machines the members of a withholder, a lane forker or a bad signer had a p99 of
[over 7 s](withholding.md), and one machine showed less, because a member reached any validator there at
no cost. So the lab first made members pay the delays. Then we wrote down every envelope's way.

The first client chose two validators at random when one was overdue, stayed with whichever answered
first, and went home after one success. We had expected far validators and cold connections to be the
trouble, and they do cost. But reading the code showed something worse: **an answer says nothing about whose
lane was ordered.** Any validator reports on an envelope once another has got it into a block, so a liar
could win the race and be chosen, and a verified read cleared a suspect too. For the same reason a trial
that also goes to a standby at once proves nothing. Only the block's time tells who did the work, hence
the head start.

`tallyrun-lab run scenarios/liars.toml --liars KIND --validators 22 --rate 3000 --seconds 40`, worst
member's p99 in ms, on a 32-core machine with other work on it (load average 30 to 100). The first two rows
have the same validators and seed 1. Consensus was improving meanwhile, and the third has later ones.

| | withholder | lane-forker | bad-signer | Extra submissions |
|---|---|---|---|---|
| the first client | 6,400 | 6,272 | 7,008 | 11-12% |
| nearest five, evidence, trials | 3,184 | 2,896 | 3,280 | 9-12% |
| and no going back to a standby; seeds 1, 3 | 2,944; 3,248 | 2,944; 3,120 | 3,392; **4,016** | 10-17% |

With 100 validators at the scenario's own rate and length, seed 1, one run each:

| | withholder | lane-forker | bad-signer |
|---|---|---|---|
| worst member | 3,616 | 3,168 | 3,424 |
| median of the liars' members | 2,702 | 2,591 | 2,495 |
| median of the others | 1,717 | 1,715 | 1,768 |

From 10 s after `crash-third` killed 33 of 100 it was 1,680. A healthy `quayline-local` of 25 s sent 0.0%
of extra copies, as did `burst`; `backlog` met every expectation. Three runs at 100 with a load average of 94
to 144, of a build one small change earlier, were far worse for everybody: 4,960 against withholders, 3,008
after the crash, and 21,760 for `quayline-local`, whose members then submitted each envelope 2.3 times.

What went wrong on the way:

- **A liar taught patience again.** An average that rose by a little with each envelope rose a lot with
  fifty rescued ones, and the next liar was given longer. A rescued envelope now counts from its move,
  and the usual lag grows by 100 ms a second at most.
- **Lane forkers passed four trials**, since their lanes work for seconds on end, and drew members back
  from a good standby: 4,384 at 100 validators over 40 s. A standby that was overdue now waits two minutes
  for a trial.
- **Five copies are a storm when the chain itself is erratic.** With a stock of 1,024, a run in which
  honest lanes waited up to 11 s had 225% of extra submissions. The stock is half that now, and is given
  out more thinly as it runs low. Validators also check identical copies in one group only once.
- **A stock that thins out fails the third move.** Two later runs against 33 bad signers gave 6,048 and
  6,432. We counted instead of tracing: a move takes some 70 envelopes, one member in nine has two liars
  nearest, and its third move had one spare left. That makes a member pay twice for one envelope in most
  runs. Copies that are ordered promptly are now refunded, which an overloaded network never does, and the
  stock thins only when half is gone. The next run gave 3,824.

Why six: with 32 liars among the other 99, five are all liars for one member in 350, which is in one
run in ten, and six for one in 1,200.

Not built: hedging a new standby until it has a record. While others have the envelope too it can earn
none, and judging each envelope by its block's time would condemn honest standbys whenever a view times
out. So a member whose nearest standby lies as well pays a second time. Nor does the client keep
connections warm: a near one opens in 100 ms, while it waits for the evidence.

## The witness

The figures from here on are the first client's, unless they say otherwise.

`experiments/client/crowd.sh 7 1000 8 1.8` sends 8,000 envelopes and pauses three of seven validators
for 1.8 s. Three runs each, alternating, on a busy 32-core Xeon:

| | Extra copies in the lanes | p99, s |
|---|---|---|
| timer alone (`no-witness.patch`) | 1,624; 1,736; 1,706 | 2.69; 2.80; 2.72 |
| timer and witness | 916; 660; 824 | 3.01; 2.70; 2.76 |

It halves the copies, and costs little or no time. We take the rest to be those of the paused
validators' own members, who are right to move.

## Overload

The first client passed its tests and the fault scenarios, and then collapsed at 70,000 single-transfer
envelopes a second: `crowd.sh 8 70000 6`, 420,000 envelopes with a deadline of 40 s. One run each, on
the same machine at a load average over 100:

| | Certified | All calls ended after | Peak memory |
|---|---|---|---|
| at first | 150,196 | 99 s | 3.4 GiB |
| with the window, and silence counted in the client's own ticks | 153,750 | 59 s | 1.6 GiB |
| and no async locks | 398,783 | 53 s | 1.5 GiB |
| and the validator caching old blocks' results | 420,000 | 26 s | 1.3 GiB |

Our guess was a storm of retries, hence the window. That was the smaller part. The clue was that the
process missed its own deadlines while using less than a core: certificates, dials and the witness
were each behind a fair async mutex, which hands over to one waiter per trip through a run queue that
was by then very long. They now share a cell that releases everybody at once. After that, the profile
showed validators decoding a whole block for each late question about one envelope.

An earlier mistake was caught by the scripted validators in `crates/client/tests`: a home that failed
*quickly*, with a short `retry_after` or a premature expiry, was chosen again for ever.

## What it costs

On a quiet 32-core EPYC, with the clients on four threads; three runs each, every envelope certified:

| `crowd.sh` | Open at once | CPU an envelope | Memory | Extra copies | p99, s |
|---|---|---|---|---|---|
| `8 40000 5` | 64,540-67,446 | 103-114 us | 531-534 MiB | 2-4% | 2.57; 3.23; 3.04 |
| `8 70000 5` | 193,527-210,959 | 120-128 us | 1.1-1.2 GiB | 3-4% | 12.00; 11.56; 12.68 |

At that cost both rates are more than four threads can do, so these waits include the client's own
queue. An envelope takes two requests, for the receipt and for the result, and about a quarter of the
CPU goes to the system's allocator. A member that gathers for 25 ms sends 40 envelopes a second.

Later, beside other work, the present client took 115 and 123 us at `8 40000 5` where the first took 110
and 127. At `8 70000 5` it took 180 against 140, with every late envelope listening to five witnesses.
Now only the oldest 128 do, and it takes 152 and 161, with a p99 of 15 and 18 s against 14. With the
pause above, the two sent 2,175 to 3,943 and 2,120 to 3,512 extra copies.

## Left open

A liar's members cannot get to 2 s this way. The verdict has to wait as long as an honest validator may
take, about 1.8 s while leaders are cautious, and the result takes another 1.3 s or more. Only copies sent
before there is any evidence would do, and they would multiply everybody's load.

One lying witness among the standbys can make a member leave an honest but slow home. The stock of
spares bounds the extra copies that this costs, except that those which are ordered promptly are refunded.

A validator that slows down a little at a time can teach its members a lag of 2 s, and so to wait about
3.5 s before they move. One that answers connections quickly from a near address attracts members.
