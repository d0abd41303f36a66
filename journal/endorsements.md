# Endorsements at once, or with the next vote

**The problem.** After executing a block, each validator sends its *endorsement*, a signature on the outcome, to all the
others. That is a second broadcast in every view, beside the vote, and each write to a peer costs CPU. An endorsement
could instead wait for the next write to each peer, which this page calls *riding*.

**The answer.** Endorsements go at once. Riding saved under 0.01 of a core, and made results 30 to 90 ms later.

**Since then,** the setting `lazy_endorsements`, which let them ride for at most `lazy_ms` (80 ms), is gone. The
endorsement has become [the second round of voting](executing-ahead.md), and it waits only for a vote that is [about to
leave](block-rate.md#the-rest).

## In the simulator

These are runs of `tallyrun-lab forecast --cases CASE --seed S [--lazy-endorsements]` at 6efd0c9, with 100 validators
and message delays only. Waits are those at the worst honest validator. Slashes separate seeds 0, 1 and 2, and a single
figure is their median. "Late" is the second half of the 16 s. Writes are packets from each validator.

| Case | Endorsements | p50, ms | p99, ms | Late p99, ms | Writes/s |
|---|---|---|---|---|---|
| healthy | at once | 1,042 | 1,251 / 1,265 / 1,250 | | 1,755 |
| | riding | 1,060 | 1,294 / 1,288 / 1,279 | | 1,355 |
| jitter tripled | at once | 1,160 | 1,400 / 1,407 / 1,408 | 1,402 / 1,392 / 1,419 | 1,642 |
| | riding | 1,183 | 1,468 / 1,446 / 1,436 | 1,425 / 1,422 / 1,440 | 1,323 |
| 33 killed | at once | 1,253 | 2,863 / 2,060 / 2,949 | 1,403 / 1,391 / 1,394 | 1,092 |
| | riding | 1,330 | 2,140 / 2,697 / 2,698 | 1,478 / 1,482 / 1,485 | 871 |

Just after the kill, the p99 depends on which dead leaders are drawn, and it differs between the seeds as much as
between the two ways.

## Why at once won

Riding saves 23% of the writes, which at about [20 µs each](links-cpu.md) is 0.008 of a core. It costs 30 ms
of p99 in a healthy network, and 90 ms with a third dead, when the certificate needs the last survivor's
signature. The wait is what we are measured by, so riding became only a setting for validators short of CPU.

The simulator flattered riding. The QC that committed a block also set off the next vote, which leaves
after a sync of 2 to 8 ms. A simulated block executes in 1 to 15 ms, so its endorsement often caught
that vote. With real blocks that take longer it would miss the vote, and wait for the timer.

## On real machines

These are single runs of `quayline-crash --seconds 50 --accounts 1000000` at 89888c4, with 100 validators on 99
machines, and three such networks on the machines at once. In each, three or four machines could not read the chain back
before our short `--linger` ended, so their members' answers went unchecked. Take the figures as a guide.

| Endorsements | Worst member's p99 while healthy, ms | From 10 s after 33 are killed, ms | Ordering, cores |
|---|---|---|---|
| at once | 1,376 | 2,480 | 0.076 |
| riding | 1,456 | 2,192 | 0.072 |

Riding cost 80 ms, which is more than in the simulator, as we expected. After the kill, one run tells nothing.

## With a crash, three times each

These are runs of `crash-third --validators 100 --rate 10000` at f0e36fb, in turns on one 32-core EPYC, with every
answer checked. "Healthy" is the median of each second's p99 before the crash.

| Endorsements | Healthy, ms | p99 from 10 s after 33 are killed, ms | p99 of the whole run, ms | Ordering, cores |
|---|---|---|---|---|
| at once | 1,272; 1,256; 1,232 | 1,616; 1,648; 1,632 | 2,832; 3,408; 3,104 | 0.064 |
| riding (`--set consensus.lazy_endorsements=true`) | 1,312; 1,248; 1,244 | 1,824; 2,048; 1,680 | 3,264; 2,944; 3,152 | 0.061 |

The host was busy during the first two runs of the last row. Riding saves 0.003 of a core and gains
no time, so endorsements still go at once.
