# The simulator, and what it changed in the protocol

## Audit each signature, or wait for a fork

The plain way to check safety is to compare what validators commit. We built that and an audit, which
follows every honest signature and asks what could be certified if the liars signed everything.
`experiments/weakened-rules/run.py` breaks the six rules in 20 ways. The audit catches all 20, each
within 700 seeds. Without it (`--no-audit --seeds 0..2000`) 12 do visible harm and only 2 fork. So both
stay: the audit finds a broken rule, and the comparison would find a rule that is wrong.

Twins were weaker than expected. With two of four validators doubled, 300 seeds gave no fork at all:
the twins started side by side, were caught signing twice, and were shunned. Starting half the runs
with the twins on opposite sides of a partition gave 14 forks in 300.

BLS is replaced by a multiplication modulo 2^128, which adds up the same way. With real BLS in one seed
of 200 its arithmetic led the profile, so it is one in 1,000. A seed takes about 50 ms of
one busy core over the mixed sizes; we had hoped for 30.

## The first core was safe, and slow to heal

Of the first 4,000 seeds none broke a safety rule, and 23 missed the 5 s. At 100 validators it was
worse. These are from `tallyrun-lab forecast`, seed 0, one run each: message delays only, in ms, at the
worst honest validator, over 16 s. Liars number 33 and lie from the start.

| Case | p99 at 7b0c321 | p99 at adcde97 | Longest gap, before | After |
|---|---|---|---|---|
| healthy | 1,241 | 1,251 | 241 | 245 |
| jitter tripled | 1,367 | 1,400 | 273 | 260 |
| 33 killed, the next leaders among them | 2,216 | 2,868 | 1,723 | 2,333 |
| all restarted | 2,759 | 1,445 | 1,651 | 1,257 |
| after a partition | 3,131 | 1,622 | 1,700 | 696 |
| the same with mute leaders | 5,605 | 2,191 | 5,462 | 1,208 |
| equivocator | 3,433 | 1,385 | 3,171 | 265 |
| double voter | 1,738 | 1,397 | 835 | 595 |
| mute leader | 5,492 | 2,193 | 5,362 | 1,176 |
| last-moment leader | 3,715 | 2,255 | 2,862 | 1,222 |
| censor | 1,914 | 1,984 | 241 | 250 |
| withholder | nothing commits | 2,891 | 16,000 | 1,637 |
| lane forker | 2,565 | 3,771 | 833 | 2,085 |
| bad signer | 2,464 | 2,636 | 2,181 | 947 |
| false root | 2,208 | 2,177 | 1,236 | 1,263 |
| flooder | 2,299 | 1,397 | 756 | 366 |
| mixed | 4,353 | 2,839 | 2,213 | 1,129 |

A new schedule draws other leaders, so part of each difference is luck. Two rows got clearly worse. With
33 killed, seeds 0, 1 and 2 gave gaps of 2,323, 1,461 and 2,292 ms, and a p99 of about 1,400 from 8 s
later. Against lane forkers the p99 of the last 8 s fell from 2,642 to 2,056, but the start is slower.

**Leaders.** Reputation cannot know a mute leader until it has failed once. Drawing freely, a third of
the turns failed until all 33 were found, and a commit needs two good turns in a row. Now, while anybody
is benched, three turns in four go to recent authors, so failures no longer come in runs. The price is
that finding all 33 takes four times as long. We rejected two simpler forms on paper. If doubt can bar
any recent author, liars who once hold most of those turns keep them, by doubting the honest ones out. If
it can bar none, each dead one must fail a turn. So it can bar a third, and a test plays that attack.

**Timers.** They grew by half with every proposal that led to no commit, and a liar makes two of those in
a view. They now count failed views, forgive three, and grow with the square, slowly at first. We
considered measuring round trips with pings while a view drags, but a ping does not see a slow disk.

**Lanes.** An author whose lane stood still sent all its unordered batches to everybody. That is up to 2
MiB times 99 each second, and it also happens when blocks are empty because execution lags: the worst
time. Now a receiver asks for the gap that it sees, and the author repeats only its last batch.

**Tips.** Going by marks only for the lanes that f+1 had accused let liars take turns at making voters
fetch. At 31 validators (`--validators 31`), going by marks for all lanes as soon as f+1 accuse any took
lane forkers from 2.6 to 4.9 blocks a second, and withholders from 1.9 to 3.2.

## Settings, on a healthy network of 100

| Setting | p50 | p99 | Writes a second, each validator |
|---|---|---|---|
| default | 1,040 | 1,251 | 1,755 |
| `--lazy-endorsements --seconds 6` | 1,069 | 1,308 | 1,352 |
| `--acknowledged-tips --seconds 6` | 1,253 | 1,452 | 3,145 |
