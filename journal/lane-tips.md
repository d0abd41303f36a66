# Acknowledged lane tips, or optimistic ones

**The problem.** A block names a *tip* in each lane, the last batch that it orders, and a validator can vote only once
it holds those batches. A leader can order every batch that it holds itself (**optimistic**), or only those that a
quorum has said that it holds (**acknowledged**). The first saves a message delay. But a liar can show a batch to the
leader alone, and then every voter must fetch it in the middle of the view.

**The answer.** Leaders are optimistic, which is 180 ms faster in a healthy network and more with a third dead. They
fall back on acknowledgements when voters complain.

**Since then,** the setting `tips`, which chose between the two, is gone. The fallback used to apply to all lanes at
once, and now applies [only to the lane that was late](../crates/consensus/README.md#3-what-one-lane-can-cost-the-others-is-bounded);
[liveness](liveness.md#what-was-deleted) says why.

## In the simulator

These are runs of `tallyrun-lab forecast --cases CASE --seed S [--acknowledged-tips]` at 6efd0c9, with 100 validators
and message delays only. Waits are those at the worst honest validator. Slashes separate seeds 0, 1 and 2, and a single
figure is their median. "Late" is the second half of the 16 s. Writes are packets from each validator. A withholder
shows its batches only to some validators, and a lane forker shows different batches to different ones.

| Case | Tips | p50, ms | p99, ms | Late p99, ms | Writes/s |
|---|---|---|---|---|---|
| healthy | optimistic | 1,042 | 1,251 / 1,265 / 1,250 | | 1,755 |
| | acknowledged | 1,226 | 1,434 / 1,432 / 1,429 | | 3,159 |
| jitter tripled | optimistic | 1,160 | 1,400 / 1,407 / 1,408 | 1,402 / 1,392 / 1,419 | 1,642 |
| | acknowledged | 1,381 | 1,602 / 1,589 / 1,602 | 1,580 / 1,579 / 1,599 | 3,019 |
| 33 killed | optimistic | 1,253 | 2,863 / 2,060 / 2,949 | 1,403 / 1,391 / 1,394 | 1,092 |
| | acknowledged | 1,505 | 2,866 / 2,102 / 3,100 | 1,943 / 1,782 / 2,057 | 1,975 |
| 33 withholders | optimistic | 1,303 | 1,782 / 1,738 / 3,089 | 1,510 / 1,496 / 3,158 | 1,759 |
| | acknowledged | 1,244 | 1,435 / 1,438 / 1,448 | 1,430 / 1,426 / 1,481 | 2,948 |
| 33 lane forkers | optimistic | 1,346 | 1,831 / 1,663 / 2,130 | 1,533 / 1,562 / 1,816 | 2,223 |
| | acknowledged | 1,263 | 1,527 / 1,899 / 1,629 | 1,456 / 1,912 / 1,693 | 3,228 |

## Why optimistic won

On a healthy network, acknowledging costs 180 ms and 80% more writes. A batch must reach everybody at once instead of
sharing a write with a vote, and acknowledgements go out every 40 ms. With a third dead it is worse, since a quorum is
then every survivor. The late p99 is 390 to 660 ms higher, and over 2 s in one seed.

Acknowledged tips win against withholders, who then have almost no effect. So optimistic leaders fell
back on them when voters said that they had had to fetch a batch. In this table that took f+1 voters, and a few views
were slow each time that their complaints lapsed. After [a later repair](withholding.md#a-fourth-mistake-f1-accusers)
the fallback did as well as acknowledged tips.

## On real machines

These are single runs of `quayline-crash --seconds 50 --accounts 1000000` at 89888c4, with 100 validators on 99
machines, and three such networks on the machines at once. In each, three or four machines could not read the chain back
before our short `--linger` ended, so their members' answers went unchecked. Take the figures as a guide.

| Tips | Worst member's p99 while healthy, ms | From 10 s after 33 are killed, ms | Ordering, cores |
|---|---|---|---|
| optimistic | 1,376 | 2,480 | 0.076 |
| acknowledged | 1,632 | 2,368 | 0.093 |

For the healthy network the simulator was right. After the kill, 14 s are too few to tell the two apart, because an
optimistic network [fell back on acknowledgements for a while](withholding.md) too.

## With a crash, three times each

These are runs of `crash-third --validators 100 --rate 10000` at f0e36fb, in turns on one 32-core EPYC, with every
answer checked. "Healthy" is the median of each second's p99 before the crash.

| Tips | Healthy, ms | p99 from 10 s after 33 are killed, ms | p99 of the whole run, ms | Ordering, cores |
|---|---|---|---|---|
| optimistic | 1,272; 1,256; 1,232 | 1,616; 1,648; 1,632 | 2,832; 3,408; 3,104 | 0.064 |
| acknowledged (`--set 'consensus.tips="acknowledged"'`) | 1,460; 1,564; 1,492 | 1,984; 1,976; 2,000 | 2,592; 2,656; 2,736 | 0.080 |

Acknowledged tips get through the crash itself sooner, since they never order a batch that was half sent.
They are 240 to 350 ms slower at all other times.
