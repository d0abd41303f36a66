# Root signatures at once, or with the next vote

After executing a block each validator sends its **endorsement** of the checkpoint to all. That is a
second broadcast in every view, beside the vote. With `lazy_endorsements` it waits for the next write to
each peer instead, for at most `lazy_ms` (80).

## In the simulator

`tallyrun-lab forecast --cases CASE --seed S [--lazy-endorsements]` at 6efd0c9: 100 validators, message
delays only, ms at the worst honest validator, for seeds 0 / 1 / 2. "Late" is the second half of the
16 s. Writes are packets a second from each validator. Without slashes, a figure is the median of the
seeds.

| Case | Sent | p50 | p99 | Late p99 | Writes |
|---|---|---|---|---|---|
| healthy | at once | 1,042 | 1,251 / 1,265 / 1,250 | | 1,755 |
| | riding | 1,060 | 1,294 / 1,288 / 1,279 | | 1,355 |
| jitter tripled | at once | 1,160 | 1,400 / 1,407 / 1,408 | 1,402 / 1,392 / 1,419 | 1,642 |
| | riding | 1,183 | 1,468 / 1,446 / 1,436 | 1,425 / 1,422 / 1,440 | 1,323 |
| 33 killed | at once | 1,253 | 2,863 / 2,060 / 2,949 | 1,403 / 1,391 / 1,394 | 1,092 |
| | riding | 1,330 | 2,140 / 2,697 / 2,698 | 1,478 / 1,482 / 1,485 | 871 |

Just after the kill, the p99 depends on which dead leaders are drawn, and tells the two apart no better
than it does the seeds.

## Why at once is the default

Riding saves 23% of the writes, which at about [20 us each](links.md) is 0.008 of a core. It costs 30 ms
of p99 when healthy, and 90 ms with a third dead, when the certificate needs the last survivor's
signature. Latency is what we are measured by, so riding is a setting for validators short of CPU.

The simulator flatters riding. The QC that commits a block also sets off the next vote, which leaves
after a sync of 2 to 8 ms. A simulated block executes in 1 to 15 ms, so its endorsement often catches
that vote. With real blocks that take longer it would miss the vote, and wait for the timer.

## On real machines

`quayline-crash --seconds 50 --accounts 1000000` at 89888c4, 100 validators on 99 machines, one run each,
with three such networks on the machines at once. In each, three or four machines could not read the chain
back before our short `--linger` ended, so their members' answers went unchecked: take these as a guide.

| | Worst member's p99, healthy | From 10 s after 33 are killed | Ordering, cores |
|---|---|---|---|
| as shipped | 1,376 | 2,480 | 0.076 |
| riding | 1,456 | 2,192 | 0.072 |

Riding cost 80 ms, more than in the simulator, as we expected. After the kill, one run tells nothing.

## With a crash, three times each

`crash-third --validators 100 --rate 10000` at f0e36fb, in turns on one 32-core EPYC, every answer checked.
"Healthy" is the median of each second's p99 before the crash.

| | Healthy | From 10 s after 33 are killed | The whole run | Ordering, cores |
|---|---|---|---|---|
| as shipped | 1,272; 1,256; 1,232 | 1,616; 1,648; 1,632 | 2,832; 3,408; 3,104 | 0.064 |
| `--set consensus.lazy_endorsements=true` | 1,312; 1,248; 1,244 | 1,824; 2,048; 1,680 | 3,264; 2,944; 3,152 | 0.061 |

The host was busy during the first two runs of the last row. Riding saves 0.003 of a core and gains
no time, so endorsements still go at once.
