# Liveness against liars who adapt

**The problem.** The first version kept the chain growing with eight heuristics, each added for one scripted
liar. Liars who had read the code turned two of them into weapons, and halted 100 validators for ten minutes.

**The answer.** Four mechanisms, each with an argument and a bound, which [the protocol](../docs/internals/liveness.md)
gives. This page has what was considered on the way, what was deleted, and what is still open.
In it, Δ is the longest that a message between honest validators should take, 240 ms by default. A *forecast*
is `tallyrun-lab forecast`, which runs the real ordering code for 100 validators in simulated time, with the
`continents` delays and processors that cost nothing. Unless a figure says otherwise it is the worst honest
member's p99 in a forecast, in ms. The new design arrived in 60e7bd8.

## How we knew

Three attacks on 14c52b3 showed the same fault from three sides.

- **The time bomb.** A lying leader dated its block at the end of time. The next leader built on it early,
  could find no later time, made an invalid block, and was shunned by everybody for ten minutes. When enough
  honest validators were shunned the liars fell silent, and nothing committed.
- **The phantom.** Liars sent large batches with false signatures. These won the room in each block and were
  dropped only afterwards, so blocks were empty and nobody was blamed: 42 s and rising.
- **The usurper.** A lying leader kept its block from its successor, and the gang gave its votes to one far
  validator, which entered the next view alone and timed out. The honest successor was blamed. In the end 33
  honest validators were benched, liars made 74% of the blocks, and the p99 was 27 s.

In each case a rule punished somebody for a failure that a liar could cause. So the first question was not
whom to punish, but how to make sure that an honest leader's turn cannot fail. Only then does a missed turn
mean anything.

## What was deleted

| Mechanism | What it did | What took its place | Lost or gained |
|---|---|---|---|
| Doubt | Blocks averaged their authors' opinions of who was voting. | A validator is absent while eight blocks in a row say so. | One honest block now clears an honest validator. The dead are skipped a few blocks later than before. |
| Barring | Validators with enough doubt got no turns. | The same limit of f skipped, for two reasons that are facts. | Liars can no longer choose who is barred. |
| Benching on any failed view | Blamed whoever was to lead. | Benching stays, but an honest turn cannot fail, and only the two leaders that a block fixes are blamed. | The usurper benches nobody. |
| Excuses | The fifth whose votes came last did not lead. | Nothing. | **About 45 ms lost** in a healthy network. Liars are always punctual, so it raised their share of blocks. |
| Shunning | Everything from a peer that had sent something invalid was dropped for ten minutes. | Its signatures are checked apart and last, and still count. | No mistake of ours can take an honest vote from the quorum. |
| Caution | After a withheld batch, every lane waited for acknowledgements, for up to 128 s. | Only the lane that was late does. | Honest lanes no longer pay 200 ms for a liar's. Each liar has one late batch a minute to spend. |
| Grudges | Leaders were avoided as sources, and blamed, for batches that liars had withheld. | The leader is given a round trip to supply them. | A withholder's view is slower, and never fails. |
| Attention | Frames of a peer that was far over its share of the thread were dropped. | A queue for each peer, in which frames wait; pairings are charged to nobody. | The honest relayer of a large TC keeps its vote. |
| No history for voters | A peer that had voted lately was not sent old blocks. | One budget for all queries, with a queue for each peer. | It answered one scripted flooder, and not one that kept from voting. A flooder now gets its share of the budget, and no more. |
| Leading twice | The leader before a failed view led again. | A state certificate commits a block without a successor. | One special case fewer in the election. |

The settings `tips` and `lazy_endorsements` went too.

`crates/consensus/src` had 3,998 lines at f44b7b4, the last commit before epochs. That flatters the change:
about 200 lines that decide whether a block is valid moved to the `protocol` crate, where they are apart from
what only tunes, and 66 lines of tests moved to the crate's `tests` folder. Counting those, the crate did not
shrink. It has fewer rules, but it gained endorsing before the commit, the lanes' limits, and a named reason for
each decision.

## Making an honest turn safe

The timers of the first version started when a validator entered a view. But liars decide who enters when: they
can give their votes to one validator alone. We considered four ways out.

| Option | Why not |
|---|---|
| Complain first, and time out only when a quorum has complained | It makes one early timeout harmless, but adds a round to every failed view, and crashes are the common case. |
| Let a validator vote for both the early block and its replacement, as Moonshot does | It changes the voting rule, and the proof with it. |
| Time out later | Any fixed time can be beaten by keeping the leader out of the view for longer. |
| **Start the timers only after sending the leader what it needs** | Chosen. It costs one small message for each validator and view. |

Working the argument through showed two more holes that no script had used. A vote used to need the batches of
the block's ancestors, so a liar could make the *next* leader's turn fail. And a lying leader can give its view
both a QC and a TC, after which its successor would propose twice and split the honest votes. Both are closed
in the protocol's first mechanism.

## Choosing leaders

| Option | Why not |
|---|---|
| Carousel: the least recently used among those who signed the last QC | Liars can arrange to be next to each other in such a queue, and their delays then add up. |
| Put the signers of each QC into the block, verified | A lying leader still chooses which quorum to show, so it is no more a fact than its word is. |
| Keep a leader for as long as it does well | Fastest by far, but one firm then orders everything, and a slow liar keeps the place. |
| Return to the last good leader after each failure | The same, in effect, while liars keep failing. |
| Demote both sides of a dispute, as dispute control does | It would also remove slow liars, at the price of as many honest leaders. We did not build it. |
| **A rotation in a random order, which skips at most f** | Chosen. |

A leader that votes but never proposes shows itself only by failing, and each failure costs about 0.7 s. With 33
such liars in a random order, runs of four are usual in the first rotation. So leaders that have never given
the chain a block are spaced out by some that have. With one such spacer the forecast for `mute-leader` was
4,066, because validators that execute only committed blocks need two good views in a row. With two it was 1,824.

## What the liars cost on the way

| Liar | First try | What was wrong | After |
|---|---|---|---|
| `withholder` | 7,080 | The deadline for missing batches ran from the start of the view, and not from the request. A lane that had been late before was still given time to arrive by itself. | 2,078 |
| `equivocator` | 4,681 | A view with two proposals was given an extra round trip, and a leader waited for the timeouts of validators that it already suspected. | 2,096 at 40 validators |
| none | | | 1,032 |

## Clocks that jump

When every system clock was an hour fast for two seconds, blocks followed, and since block time cannot go back,
every envelope counted as expired for that hour. Letting clients date their envelopes by the chain would have
kept trades going, but with every deadline on the ledger an hour early. Instead a validator disbelieves a jump of
its own clock while the chain goes on without it.

## Three faults that ordinary seeds found later

With the lab's liars adapted to this design, 6 of 20,000 seeds of the simulator missed the 5 s within which the chain must
recover, and a seventh turned up in a test. They had three causes that could be removed.

- **A liar as the only proven leader.** Early in a network's life it was the only spacer, got two turns in three, and failed
  them all. No validator is now put in twice within three views (a2642d5).
- **Several clocks, each disbelieved.** Slow clocks that were put right each kept their own old time, and refused each other's
  blocks. A validator now gives up a time by which it would refuse the chain's own blocks (a2642d5).
- **Timers stretched in an absence.** We had written that an outage cannot make Δ grow. But while one honest validator of four
  is away, every QC needs the liar, who can pose as a slow network for as long as it likes. One view then outlasted the
  validator's return by many seconds. Now a return shortens the timers again (bc2a09b).

The rest are slow leaders in a row, as described below, and one validator with an empty disk that needed over 5 s to fetch 250
blocks while two of its six peers lied.

## Wrong guesses

We expected to replace the exclusion of suspects by checking each of their signatures singly. With 33 of them
that is 330 pairings a second for each validator, a third of a core, for votes that the quorum does not need.
They are now checked only when a view is overdue.

We also expected the rewrite to make the code much shorter. The heuristics were short. What is long is seeing to
it that the leader has what it needs.

## What is left

A liar that is slow but never misses a turn cannot be told from an honest validator on a bad line. The lab's
`last-moment-leader` knows the timers: it gives each voter its block just before that voter would give up, lets a few
give up, and has the gang hold back the votes that are then needed. Each of its views takes about 5Δ. With 33 such
liars the chain makes one block a second, and the p99 is 4,568 in a forecast and was 5,184 in a real run at 65c7190.
That is within the bounds, and far over the 2.5 s that we wanted. We looked for a way out, and built none of these:

| Option | Why not |
|---|---|
| Shorter timers | 5.5Δ is what an honest turn can be made to need. With less, liars bench honest leaders again. |
| Order only acknowledged batches, so that no view needs time for fetching | The limit falls to 3Δ, which four liars in a row still make 4 s, and every healthy result comes about 170 ms later. |
| Complaints that do not bind, so that a late block can still get every honest vote | It takes a quarter off this script. A liar gets that back by ordering a batch that must be fetched. |
| Skip or space out the leaders that most blocks call slow | Slowness is an opinion, so it needs a majority over many blocks, which is the doubt that we deleted. Liars can make an honest turn just as slow, and one that behaves until several of the gang lead in a row beats it. It would answer this script, and not its author. |
| Judge slowness by the blocks' own times | A run of liars can put all its delay between two blocks, of which one is honest. |

Any rotation with a timeout has this limit: k liars in a row cost k timeouts. What would remove it is a protocol in which
a slow leader does not hold up the others' data, or one that keeps a fast leader for long. The first is a new proof of
safety, and the second hands the order to a few firms.

Two more attacks are known and not answered. Both were run at b4ece6f, with liars that are not part of the lab.

- **Large forks.** Each liar gives each honest validator, once, a fork of its lane that nobody else has, as large as its
  first credit. Every honest leader orders its own, and must then send 8 MB to each voter. With 16 real validators,
  5 such liars and uplinks of 150 Mbit/s, eight honest turns failed and the worst member's p99 was 21,504 ms, against
  2,144 without the forks. A leader would have to order only a little of each lane on trust, and the rest as far as a
  quorum has acknowledged it, which makes heavy honest lanes slower.
- **Slow leaders that also sit on their members' envelopes.** In a forecast with 100 validators the worst member's p99 was
  13,016 ms, and 6,168 among members with an honest home. Liars who led promptly, but withheld batches and filled most of two regions,
  gave 12,108 (2,356 with an honest home). A client takes its standbys from the twelve validators nearest to it, and these can all be liars.
