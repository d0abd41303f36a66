# Deputies

**The problem.** When a third of the validators died, the worst second had a p99 of 2.7 to 3.0 s, where 2 s are promised. The election follows from a block that is older than the crash, so each dead leader cost a round of
timeouts until eight blocks had called it absent.

**The answer.** [The first of a view's line who is not away leads it](../crates/consensus/README.md#deputies). No rule of safety changes, since none asks who wrote a block. The lists of the absent, the limit on skips in a rotation,
the excuse for late starters and the timeout `leader_silent` are gone. Their bytes stay in a block as zeros, because its id covers them.

## What it gains

`tallyrun-lab forecast --members --validators 31 --seconds 8`, one seed, with deputies alone. Times are in ms. Every run begins with two timeouts, by rule 6.

| Case | Worst second at 0861265 | With deputies | Timeouts before | After |
|---|---|---|---|---|
| `killed` | 2,720 | **1,536** | 8 | 2 |
| `false-certifier` | 1,788 | 1,564 | 9 | 2 |
| `mixed` | 2,772 | 2,756 | 8 | 4 |
| `concealer` | 7,548 | 6,640 | 8 | 8 |
| `last-moment-leader` | 3,416 | 3,388 | 2 | 2 |
| `withholder` | 2,920 | 3,620 | 2 | 4 |
| `restart-all` | 2,344 | 2,332 | 2 | 2 |
| `healthy` | 972 | 984 | 2 | 2 |

The concealers lose because a higher QC no longer restarts the timers of a leader that has proposed on it.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| Who may decline a turn | Only one that is starting | Also one that is far behind. In a prototype the adversary put an honest validator behind, and wrote 7 blocks of 10. |
| How its first turn is known | It states it, and it only rises | Inferring it from a probe, a request or a first vote. Validators disagreed, and the adversary split honest views within 300 seeds. |
| How many may decline | Any number, each for just what rule 6 forbids it | At most f, which was [C52](bugs/c52-start-on-a-fast-network.md). |
| A beat from another epoch | A sign of life, and no more | Counting its view. Two of the prototype's 1,600 seeds missed the 5 s. |
| One that is two epochs behind | Its messages do not keep it from being quiet | Away whenever its last message was that old. One stray message then split an honest leader's view, in 2 seeds of 3,000. |
| The deputies' order | Sixteen draws from one hash of the view, then all seats | The rotation from a drawn place. It needs a hash for each validator or a cache, and whoever follows a run of the dead in it gets all their turns. |
| A suspect | It is away, also as the view's own leader | Failing its turn so that it is benched. That is the seven timeouts of `false-certifier`. |
| Who owes a turn for a concealed QC | The view's own leader, and no deputy may then lead for it | The block's author, as before. By reading: a faulty leader can have its view given up while an honest deputy's block gets a QC, and so bench that deputy. |
| Split votes | Counted with the silent and the timed out, in the one rule for a view that lacks voters | A rule of their own, which misses a split of 60 to 7 while 33 are dead. |
| A leader that times out without a proposal | Still fails its view at once | We expected this to go. It still happens when all who could lead have declined. |
| A parked block that gets a QC | Admitted at once | Fetching it again, which costs a round trip to whoever still hears the leader. |

[The first deputies](rules-of-liveness.md#dead-leaders-in-a-row) timed out on a silent leader while others voted for its deputy. These wait to see whether the leader has died, and admit only one validator's block.

## What it costs

- An idle validator sends a beat between two blocks. Under load there are next to none.
- One that is heard but cannot lead, and has not restarted, now misses a turn and is benched. Being absent used to spare it.

## The tests

The adversary's judge now holds a view to the bounds of the leader whose turn it was, and counts it as a failed turn if any honest validator so much as looks to an honest leader's deputy. The `usurper` no longer slanders,
since a block has nothing to say about anybody. The transcripts keep their subject from leading by the bench.

## On real processes

At c9fbff8, on 32 virtual EPYC cores without IFMA, the worst second of `lose-a-third` took 1,736, 1,872 and **2,128 ms, which is a miss** (seeds 110369883, 717393183 and 1240736219). One run of 9f4fade took 2,544.

## Where the rest of the time went

At 5e13d625 three more seeds gave 1,944, **2,080** and 1,880 ms. We logged each envelope's requests, and each validator's blocks, with [slowed clocks](ordering-cpu.md#how-it-was-measured). Times are from the crash.

| What we saw | What changed | Then |
|---|---|---|
| A dead home's envelopes left for another lead at 430 ms, of which the roll call took 140. | The eight nearest are pinged a tick before the verdict. That copies nothing. | 300 to 340 ms |
| A quarter of the clients took a tick more, since a busy start and the random spread had put their home over 20 ms away. | The home's pings measure its round trip. | All 30 verdicts came within 305 ms |
| Members left homes that were alive, and drew dead leads. | [E22](bugs/e22-early-leader-rescues.md) | The next second fell from 1,928 to 1,400 ms |
| Two voters lacked a dead lane's last batch, which held up the deputy's block by 300 ms, since every vote is needed. | Nothing. [A patch](../experiments/deputies/quiet-lanes.patch) asks near peers at once, but with it [a fixed seed fails](bugs/c54-views-lost-beside-a-mute-leader.md). | |
| The deputy proposes at 450 to 580 ms. With a live home, the oldest envelope that waits for it takes up to 1,770 ms. | Nothing. That is 1.75Δ and a message. | |

The wrong guess was dead standbys. The new lead comes long before any hold is overdue.
To make leads of the standbys would have saved the roll call too, but with three copies for each wrong verdict.

With that patch and the other three changes, on 32 EPYC cores, the seed that had missed (3253417977) gave 1,760 ms. Four fresh ones gave 1,568, 1,584, 1,752 and 1,656.
