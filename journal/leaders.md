# Who leads

[The first schedule](ordering-core.md#reputation-is-in-the-block) kept out the dead and the mute, and
treated everybody else alike. Two misses sent us back to it: 9.0 blocks a second at half delays, where we
wanted 10, and a commit gap of 3.5 s in one run of `crash-third`. Figures are in ms, from
`tallyrun-lab forecast` with 100 validators, on the way to dd89b67.

## Excusing the far

A leader proposes as it votes. One in a far region votes late and is heard late, so everybody has the QC
and waits for its block. [Who leads](latency.md) was the only thing that we had found to move the healthy
p99, and we had turned it down for want of a way to know who is far.

| Way to know | Why not |
|---|---|
| Time each validator's turns | One sample in 20 s, and none once it no longer leads |
| Each validator declares its own round trips | Needs a measurement in the links, and one more message |
| The leader picks the nearer of two successors | Liars pick liars, and get 55% of the turns |
| **Whose votes were not in the leader's last QC** | Chosen |

The QC is there already, in every view, and its signers are exactly those whose blocks would have been in
time. One leader's view is biased towards its own region, so the chain averages, with a second count that
drifts as doubt does. Nothing in it knows of regions, and it finds a slow disk just as well.

| | p99, seeds 0 and 1 | Blocks/s | At half delays |
|---|---|---|---|
| everybody leads | 1,251; 1,265 | 5.1 | 9.9 |
| a fifth excused | 1,206; 1,195 | 5.6; 5.7 | 10.2; 10.5 |

Excusing a third would gain 30 ms more (`experiments/latency/model.py`). But liars can always be punctual,
so every validator excused may be an honest one. At a fifth the liars have 41% of the turns, and at a
third 49%, which leaves no majority to bench them. For the same reason lateness is not simply doubt: the
bench holds a third.

## Liars could keep half the turns

We expected that 41% to be the worst case. A test in which liars are never late, and doubt the honest
recent authors, gave them 52% of 20,000 views. While anybody is benched, three turns in four go to recent
authors, and doubt could bar a third of those. With 41% the liars bench a few by chance, then bar them,
pass 50%, and can bench whom they like from there on.

Our first repair was to excuse nobody while anybody is benched. It gave 52% again, which showed that the
trap was older than the excuses: once in it, a network never came out. Excuses only made it easy to reach.

| | Liars' share of 20,000 views |
|---|---|
| nobody is ever excused | 39% |
| excuses | 52% |
| and doubt bars a quarter, not a third | 50% |
| and benching at a count of 7; of 8 | 47%; 45% |
| and **barring at a count** of 7; 8; **9**; 10, with benching at 5 | 48%; 46%; **45%**; 44% |

A bare majority makes a count wander over its whole range, and only near unanimity holds it at the top.
Barring at 9 therefore still removes the dead, four blocks later than before.

## One live leader is enough

A commit takes blocks in two views in a row. With a third dead, and a schedule fixed before the crash, two
live leaders in a row are a matter of luck: five seeds of `--cases killed` had gaps of 1,392 to 3,826.
Benching faster cannot help, as the first commit comes before any new opinion counts. Giving every leader
two turns after a failure would double the cost of each dead one.

So the author of a block that follows a failed view leads the next view too, if that block is the parent.
Eight seeds then had gaps of 1,410 to 1,909. The price is that validators who disagree on whether that
block was certified also disagree on the next leader, and may lose a view. Safety never depended on who
leads. In 10,000 simulator seeds the mean recovery went from 869 to 874.
