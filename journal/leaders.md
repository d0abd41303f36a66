# Who led in the first version

**The problem.** [The first choice of leaders](ordering-core.md#reputation-is-in-the-block) kept out the dead and those
who never propose, and treated everybody else alike. Two misses sent us back to it. The chain made 9.0 blocks a second
at half delays, where we wanted 10, and one run of `crash-third` had a gap of 3.5 s between commits.

**The answer.** The fifth of the validators whose votes came last were *excused* from leading, and the author of a block
that followed a failed view led twice in a row.

**Since then,** all of this is gone. Liars who had read the code got 74% of the blocks under it. [Liveness](liveness.md)
tells how, and [the protocol](../docs/internals/liveness.md#leaders-follow-from-committed-facts) has the rotation that replaced
it.

In that design each block's author wrote down whom it *doubted*, that is, whom it thought to be failing, and the chain
kept a count for each validator that drifted up and down with these opinions. At a count of 5 a validator was *benched*,
and got no ordinary turns; at most a third could be. While anybody was benched, three turns in four went to the authors
of recent blocks, and doubt could *bar* a third of those authors from such turns too. The figures are from `tallyrun-lab
forecast` with 100 validators, on the way to dd89b67.

## Excusing the far

A leader proposes as it votes. One in a far region votes late and is heard late, so everybody has the QC
and waits for its block. Who leads was [the only thing that we had found](latency.md#what-we-tried) to move the healthy
p99, and we had turned it down for want of a way to know who is far.

| Way to know | Why not |
|---|---|
| Time each validator's turns | One sample in 20 s, and none once it no longer leads |
| Each validator declares its own round trips | Needs a measurement in the links, and one more message |
| The leader picks the nearer of two successors | Liars pick liars, and get 55% of the turns |
| **Whose votes were not in the leader's last QC** | Chosen |

The QC is there already, in every view, and its signers are exactly those whose blocks would have been in
time. What one leader sees is biased towards its own region, so the chain averaged these reports, with a second count that
drifted as doubt did. Nothing in it knew of regions, and it found a slow disk just as well.

| Leaders | p99 for seeds 0 and 1, ms | Blocks/s | Blocks/s at half delays |
|---|---|---|---|
| everybody leads | 1,251; 1,265 | 5.1 | 9.9 |
| a fifth excused | 1,206; 1,195 | 5.6; 5.7 | 10.2; 10.5 |

Excusing a third would gain 30 ms more (`experiments/latency/model.py`). But liars can always be punctual, so every
validator that is excused may be an honest one. At a fifth the liars have 41% of the turns, and at a third 49%, which
leaves no honest majority of blocks to bench them. For the same reason lateness did not simply count as doubt, since as
many as a third could be benched.

## Liars could keep half the turns

We expected that 41% to be the worst case. But a test in which liars are never late, and doubt the honest recent
authors, gave them 52% of 20,000 views. With 41% of the turns the liars bench a few honest validators by chance. Most
turns then go to recent authors, of whom they bar the honest, and so they pass 50%. From there on they can bench whom
they like.

Our first repair was to excuse nobody while anybody is benched. It gave 52% again, which showed that the
trap was older than the excuses: once in it, a network never came out. Excuses only made it easy to reach.

| Rule | Liars' share of 20,000 views |
|---|---|
| Nobody is ever excused | 39% |
| With excuses | 52% |
| and doubt bars a quarter of the recent authors, not a third | 50% |
| and benching needs a count of 7 | 47% |
| and benching needs a count of 8 | 45% |
| and benching needs 5, but barring a count of 7 | 48% |
| the same with barring at 8 | 46% |
| **the same with barring at 9** (chosen) | **45%** |
| the same with barring at 10 | 44% |

A bare majority of blocks makes a count wander over its whole range, and only near unanimity holds it at the top.
Barring at 9 therefore still removed the dead, four blocks later than before.

## One live leader is enough

A commit then took blocks in two views in a row. With a third dead, and leaders that were fixed before the crash, two
live leaders in a row are a matter of luck. Five seeds of `--cases killed` had longest gaps of 1,392 to 3,826 ms.
Benching faster cannot help, as the first commit comes before any new opinion counts. Giving every leader
two turns after a failure would double the cost of each dead one.

So the author of a block that followed a failed view led the next view too, if that block was the parent.
Eight seeds then had gaps of 1,410 to 1,909 ms. The price was that validators who disagreed on whether that
block had a QC also disagreed on the next leader, and might lose a view. Safety never depended on who
leads. In 10,000 seeds of the simulator the mean time to recover went from 869 to 874 ms.
