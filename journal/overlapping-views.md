# Overlapping views

**The problem.** A view's deadline begins when the last view ends, so slow leaders add up ([K20](bugs/k20-slow-results.md), [C12](bugs/c12-slow-epoch-ends.md), [C25](bugs/c25-slow-leaders-in-a-row.md)).
In [this design](../experiments/overlapping-views/README.md) views are slots of the clock, a proposal names no parent, and a vote does not wait for the parent's QC.

**The decision.** It stays an experiment. To replace today's pacing it had to keep slow leaders, concealers and withholders within 3.5 s, and make no other liar worse by over a tenth. It wins against slow leaders.
But withholders are at that limit on average, and over it in two seeds of four, and sitters cost a quarter more than today. So we did not take its rules into the product, and it has never run on real processes.

All figures are forecasts or models, in ms. The main table is `forecast --members --validators 31 --batch-period-ms 50 --seconds 20`, with the worst member's p99 for seeds 1 to 4.
The prototype is on 9f4fade, and so has that release's client. The first row is its fair match.

| Design | `last-moment-leader` | `sitter` | `withholder` | `concealer` |
|---|---|---|---|---|
| Views in turn, in the prototype | 4,692; 4,276; 3,200; 3,428 | 4,844; 5,908; 4,204; 4,620 | 2,744; 3,932; 3,484; 4,392 | |
| Views in turn, at 7e5f5083 | 4,608; 4,344; 3,268; 3,440 | 4,844; 5,316; 4,736; 4,692 | 2,892; 4,672; 2,988; 4,044 | 8,704; 7,104; 6,524; 6,692 |
| Overlapping, every 100 ms | **2,876; 2,952; 2,844; 2,836** | **6,372; 6,020; 5,224; 7,088** | 2,836; 3,240; 4,328; 3,736 | Not run: it has no early block to attack |
| Overlapping, every 180 ms | 2,972, in one earlier run | | 3,180; 3,252; 4,184; 3,436 | |

Against overlapping views the slow leader never votes, orders nothing, and lets its offer arrive 5.5Δ after the slot. No other liar was adapted, which flatters that design.

## Why the first prototype lost against withholders

We had guessed that acknowledgements reached the proposers too late, so that lanes were held back. But at the validators, without members, the prototype was already ahead: 1,796 against 2,622, over seeds 2 to 4 of 12 s.
So the time went to envelopes that needed a standby. `forecast --explain` now shows that for each second's slowest.

A standby steps in only when it has executed the highest height that was proposed before its hold began. A withholder's own offer names batches that nobody gets, which ends the run and abandons every open block.
In seed 4 six runs ended in a row, each after 1.4 s and about three blocks. So it took several runs to reach those heights again.

| Overlapping, every 100 ms | `withholder` | Mean |
|---|---|---|
| The first prototype | 4,380; 3,512; 6,336; 6,128 | 5,089 |
| Acknowledgements go 900 ms ahead, and at each slot | 3,328; 3,180; 6,228; 3,972 | 4,177 |
| Standbys forget abandoned heights | 3,872; 3,500; 4,308; 2,804 | 3,621 |
| Both, as in the main table | 2,836; 3,240; 4,328; 3,736 | 3,535 |
| and suspects get no slots | 3,036; 3,228; 5,460; 3,760 | 3,871 |

With views in turn the mean is 3,638. So the loss is explained, and what is left is a draw.

## Withholders in today's design

This is the worst honest validator's own wait, which leaves the standbys out: `forecast --validators 22 --batch-period-ms 50 --seconds 20 --cases withholder`, as the mean of seeds 1 to 8.

| Variant | p50 | p99 | Healthy p99 |
|---|---|---|---|
| As shipped | 1,133 | 2,134 | 998 |
| No batch is withheld, and the liars only drag their feet (`GIVE=1`) | 1,028 | 1,278 | |
| Those whose lanes were late are asked for batches last (`SOURCES=1`) | 1,144 | 2,051 | |
| A first late batch is not forgiven for 5 s (`WARY=5000`) | 1,130 | 2,235 | |
| A batch is late after Δ/2 (`LATE=2`) | 1,076 | 1,867 | 998 |
| All three | 1,076 | 2,048 | |
| Only acknowledged batches are ordered (`ACK_ALL=1`) | 1,217 | 1,504 | 1,244 |

None was taken. Single seeds range from 1,600 to 2,800, and the three together gain less than the best alone, so we take those gains for noise. Half of the liars also aim just under the old limit on lateness,
and would aim under the new one. The last row costs every healthy result 200 ms, and is too good, since the liars' own cores then stop proposing what nobody has.

Withholding itself thus costs ordering about 850 ms at the p99. A member's tail is mostly the way round a lying lead: of 3 to 5.5 s, about 0.7 to 1.2 s pass after the block is made.

## Votes on a prefix

In Raptr (arXiv 2504.18649) a voter does not wait for data. It votes for the longest prefix of the block's batches that it holds, and f+1 votes show a prefix to be available. We read its abstract and its authors'
summary, and did not build it. The row `GIVE=1` bounds what it could gain, at 100 ms of the median and 850 ms of the p99. By reasoning it would get little of that here:

- **A result needs a quorum that has executed the block,** and not f+1 that hold it. Liars can make up the f+1 with one honest voter. The others must then fetch before they endorse, so the round trip only moves.
- **A voter would not know what to execute** until the QC has formed, and two QCs of one view can have different prefixes. Whenever the prefix is short, [executing ahead](executing-ahead.md) loses its message delay.
- **Any lane can cut off those behind it.** A leader cannot tell which lanes are withheld. If a third are, a prefix holds two lanes on average, until [distrust](../crates/consensus/README.md#3-what-one-lane-can-cost-the-others-is-bounded) has found them, as it must today.
- **The longest stalls are the liars' own views,** which a mute leader fails under any rule.

Its real gain would be elsewhere. A view would need no time for fetching, so a slow leader could use 3Δ and not 5.5Δ. That takes a new format of votes and QCs, and new rules 2, 3 and 5, and slow leaders would still add up.

## What a sitter adds

It adds 1.0 s to a slow leader's 3.9 s with views in turn, and 3.3 s to the 2.9 s of overlapping ones. We traced today's design alone, among 40 validators. Its slowest envelopes waited 4 to 6 s before they were in any block.

- A rescue takes three steps of the chain in turn: a block that overtakes the envelope, the execution of what was proposed before, and a block that orders it. Slow leaders delay each.
- One envelope in 27 of a lying lead has only liars for standbys. That is inside the p99, and it then waits 2 s for others.
- Some of the slowest belong to a member whose home is honest, and went through a standby. By our reading its client had left that home after one rescue, and drawn a liar.

## The first measurements

These were made with the prototype before its withholders were understood, and were not repeated. With `forecast --cases healthy --seconds 8` and 100 validators:

| Design | p50 | p99 | Blocks/s | Writes/s | Pairings/s |
|---|---|---|---|---|---|
| Today | 844 | 1,024 | 5.6 | 1,534 | 11 |
| Leaders from the best two fifths (`LEADER_REGIONS=5`) | 830 | 963 | 6.0 | 1,432 | 12 |
| From the best fifth, proposing later (`LEADER_REGIONS=1 NEAR=3`) | 854 | 955 | 5.9 | 1,416 | 12 |
| Overlapping views every 180 ms (`WINDOW=14 TICK=180 FLUSH=110`) | 819 | 1,019 | 5.6 | 1,540 | 11 |
| **Every 100 ms** (`WINDOW=24 FLUSH=110`) | 765 | **915** | 10.0 | 2,169 | 20 |
| and endorsements wait for the next vote's packet (`RIDE=1`) | 811 | 988 | 10.0 | 1,468 | 20 |
| or leaders are from the best two fifths | 745 | **860** | 10.0 | 2,122 | 20 |

With 33 dead, overlapping views settle at 1,052, and today's at 1,262. `slow_leaders.py` gives the p99 of a minute in which liars play their best and withhold no batches, for 100 and 300 validators:

| Design | 100 | 300 |
|---|---|---|
| Today, the lab's `last-moment-leader` (measured 4,148) | 3,935 | 3,940 |
| Today, the lab's `censor` (measured about 2,000) | 1,780 | 1,840 |
| Today, concealing (measured 7,400 to 11,600) | 10,230 | 10,890 |
| Today, slow and ordering nothing | 5,910 | 5,910 |
| Concealing, without a second start of the timers; with Moonshot's second vote | 8,370; 6,710 | 8,590; 6,710 |
| Old batches must be ordered | 4,250 | 4,300 |
| Only acknowledged batches; and old ones must be ordered | 3,830; 2,750 | 4,150; 2,770 |
| Ranked proposers, if a liar cost only two rounds | 2,610 | 2,750 |
| An anchor in every second view: honest; lying | 3,500; 10,890 | 3,500; 10,890 |
| One view at a time, by the clock: 1 offer; 3 offers | 3,070; 2,580 | 3,160; 2,590 |
| **Overlapping views** (measured 2,630 at the validators) | **2,480** | 2,480 |
| The same while each liar ends one run: honest restarter; lying | 2,440; 7,760 | 2,440; 9,450 |

`window_check.rs` is written from the rules, and does not run the product's code:

| Views, window, fault | Search | Result |
|---|---|---|
| 4, 1, a liar; 4, 2; 4, 3 | all 0.3, 2.9 and 5.2 million states | sound |
| 3, 1, a lost disk | all 1.6 million states | sound |
| 8, 2 and 9, 3, with a liar or a lost disk | 300,000 random walks each | sound |
| Seven weakenings, among them V+2W-1 in rule 6 | either way | each gives a fork or a second vote |

## Other ideas that the models ruled out

| Idea | Why not |
|---|---|
| Leaders from the centre only | 60 ms if two fifths of the validators lead, and 70 if one fifth. Liars who sit there get most turns, or all |
| Several offers in a view | 55 ms with three, 110 with five. It needs all the deriving of overlapping views, and a failed view no longer shows who lied |
| Ranked proposers with short deadlines | 2.6 s at best, but withholders can make any honest view miss such a deadline |
| An anchor in every second view | 3.5 s if it is honest and 10.9 if not, and no committed fact tells which |
| Benching slow leaders by evidence | It acts after each liar's first turn, so the first rotation is as slow as today. Withholders can frame honest leaders |
| A rule that old batches must be ordered | 4.3 s for 5.9, and the debts that `journal/terms.md` could not prove payable |
| Only acknowledged batches | 3.8 s, and a message delay on every result |
| A commit on one round of votes | It needs n ≥ 5f+1, or all 100 votes |
| A better placed validator for the client | No relay is quicker than the direct link on these delays |
