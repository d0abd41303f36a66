# One lead, and one hold

**The problems.** A client returned to a lead that had sat on its envelopes after 2 to 128 s, and meanwhile spread them over several others, so it met liars again and again. Beside many sitters
[an envelope could expire](bugs/w11-an-envelope-left-with-liars.md). Its three holds took three quarters of a member's line. And a heavy member gave its home all that a line of 1 Gbit/s could carry, whatever the line was.

**The answer** is one rule: *a standby's word of a rescue takes all its envelopes from a lead.* They go to that standby, and new ones go to one adopted lead. The rule replaces counted trust, following rescues,
unshared lots, forsaken envelopes and the relief of standbys. It also makes one hold enough for an envelope in a stream, because the groups around it have other standbys.
[`policy/mod.rs`](../crates/client/src/policy/mod.rs) has the table of what happens.

Unless marked, figures are from `tallyrun-lab forecast --members --batch-period-ms 50`, among 31 validators unless marked, with a third faulty. Each is the worst member's p99 in ms, and then `slow_seconds`.
They are single runs of successive forms of the code, under the plain rotation of leaders. *Before* is 99beac20.

## Before and after

| Case | Before | After |
|---|---|---|
| `healthy`, 30 s, seeds 1 and 2 | 1,016; 1,020 | 1,016; 1,016 |
| `killed`, among 100, `--loss 0.1`, 6 s, seeds 23 and 24 | 1,936; 2,000 | 1,904; 1,944 |
| `turncoat`, 20 s, seeds 21 (with loss) and 22 | 2,304, 1.8; 2,144, 1.5 | 2,432, 0.6; 2,448, 0.7 |
| `client-liar`, 20 s, seed 21 with loss | 1,920, 0.2 | **2,304, 0.4** |
| `sitter`, 20 s, seeds 1, 2 and 22 | 4,352; 4,960; 5,376 | 4,288; 5,088; **5,920** |
| `worst`, 20 s, seeds 21 (with loss) and 22 | 6,144; 6,560 | **7,968; 7,680** |
| `sitter`, 400 s, seed 3 | an envelope expires | 3,664 |

So less is slow beside a lead that turns, but the slowest envelopes are slower. **Where leaders stall the chain for good, the new client is worse,** since their accomplices' false words look true. That is how a network
without [the roster](roster.md) is. The last change, that only a word moves envelopes, came after these runs. With it and the roster, `worst` gave 4,048, 7.0 and 2,144, 0.8, and `sitter` with seed 22 gave 2,720, 2.1.

## One hold, three, or receipts

These are 20 s with `--loss 0.1`, and seeds 21 and 22. In the last row, which is 30 s without loss, liars order their members' envelopes and keep the results from them.

| Case | Three holds | **One** | One, and a receipt in place of its result |
|---|---|---|---|
| `killed` | 1,680; 1,480 | 1,664; 1,536 | 1,648; 1,552 |
| `client-liar` | 1,872, 0.1; 1,632, 0.0 | 1,880, 0.1; 2,024, 0.3 | 2,080, 0.3; 1,760, 0.2 |
| `turncoat` | 2,096, 0.8; 2,128, 0.6 | 2,368, 1.1; 2,320, 1.1 | 2,336, 1.0; 2,288, 1.1 |
| Withheld results | 2,240, 0.4 | 2,432, 3.9 | 3,648, 9.0 |

One hold costs nothing in a crash, since pings find a dead lead first. It costs about a quarter of a second when a lead first turns. For that it halves what a member uploads, so we ship it. An envelope has three if it comes
alone, if its lead has yet to deliver, and for 30 s after a lead has sat or has withheld a result. That last case took the 3.9 above to 1.6.

On real processes, `national-scaled --rate 5000 --accounts 250000 --seconds 12 --seed 31` on four shared cores gave the heaviest member 38.9 Mbit/s at full size, and 93.8 with three holds. Each is one run.
At that rate the member does not spread, so the runs say nothing of its home's lane. Started together on those cores, both collapsed.

**Receipts lost.** With one hold, the standbys' results are 17 bytes a matched transaction, which is 0.3 Mbit/s of a validator's uplink in `national` (reckoned). To save that, a member would need a pause and
another round trip whenever its lead fails to report. Both losers are [the experiment](../experiments/client/experiments.toml) `client/holds`.

## Whom to adopt

A far lead slows every later result, and a liar only a moment's worth. Beside `worst` under an early form of the roster, the second minute's p99 was 2,224 and 1,552 with leads drawn from the nearer two thirds.
It was 2,096 and 1,384 when the first three are drawn from the nearest 15%, and later ones from further afield. Sitters that fill a region then cost more at first: 8.0 and 5.3 slow seconds, against 5.8 and 4.9. We chose the near ones.

A first penalty of 4 s sent the client back to a turncoat, which passed its one trial and sat again. So the first is 30 s, and each relapse multiplies it by eight.

That drawn order has since changed, as the next two sections say.

## Trials

On real processes, `liars-long --liars sitter` still gave 2,032 ms after its first minute, and 16.3 slow seconds. A trace of each member's leads showed two causes. A member met the sitters of its region one after another, and gave each all its envelopes for
1.3 to 2 s. And at any hiccup of the honest lead that it had found, it went to the nearest that it had not tried, which was another sitter.

So a wary client now gives a validator that has never served it one envelope, and the next envelope to the next validator. Each sitter then delays one envelope, the client finds the nearest honest lead within two seconds, and it has proven spares. A trial uses up no
standby's word. Since trials are cheap, the first three places go to the nearest, and only a lead that has served and then sat makes the client look further afield. A liar that passes its trial costs what it did before, and envelopes that must keep their order still try one lead at a time.

| The worst member's p99 in ms; `slow_seconds` | Before | With trials |
|---|---|---|
| `sitter`, among 31, 60 s, seed 11, second half | 1,504; 7.4 | 1,376; 4.0 |
| `sitting-concealer`, the same | 1,504; 9.0 | 1,384; 6.0 |
| `worst`, the same, whose second half has its burst | 3,792; 7.1 | 3,904; 4.9 |
| `turncoat`, the same | 2,384; 1.0 | 2,040; 1.2 |
| `liars-long --liars sitter` on real processes, after the first minute of about 285 s (two seeds) | 2,032; 16.3 | 1,688; 6.1 |

## A lead that is always a little slow

With trials, the mixed gang of `liars-long` gave 1,968 ms. Voters distrust a withholder's lane, so all that it leads takes 300 ms longer. That was too little to convict it. Each rescue paused it, the client came back after 2.5 s, and so it used up
every standby's word for ten minutes. When that lead then really sat, nothing moved its envelopes, which took 5 s.

The pauses give the client a second lead to compare it with. So a lead whose mean delay is 150 ms more than another's is *outpaced* at the next rescue, and goes to the back of the order for ten minutes. It is not avoided, so a heavy member still spreads over it.
Beside `withholder` among 31, over 100 s with seed 11, that took the p99 from 3,728 to 2,736 ms, and the slow seconds from 3.8 to 2.2.

Two things were wrong with its first form. It timed a lead's last envelopes after its conviction, and so outpaced it again and again. And a mean never aged, so once the whole chain was slower, a lead that had been quick long before outpaced every honest one in turn. A mean now counts for 15 s.

Without a roster (`--protocol 2`), the first 20 s beside `worst` take 5,728 and 5,376 ms with seeds 21 and 22, where the first table has 7,968 and 7,680. Beside `sitter` they take 5,568, 5,248 and 4,736, with seeds 1, 2 and 22. The leaders are drawn differently under that version.

## A heavy member

A lead gets half as much again as the chain's mean lane, which the client reads from its results' checkpoints. Applied always, that would send the busiest members of `quayline` abroad for nothing. So a floor of
250 KB a second stays until a lead refuses for want of room, and is then 64 KB for ten minutes. In `national` the floor and the rule come to the same (reckoned).

## Wrong guesses

- **That a late block and a standby's word prove a sitter.** A stall looks the same. A lead is now cleared if at most one block was made in between, and *late* follows the usual delay.
- **That a word which the result bears out should cost the standby nothing.** Lying leaders bear out their accomplices, so each false word earned the next, and a third of all envelopes were copied.
- **That moved envelopes should go to the adopted lead.** Among sitters it sat too, and the first 20 s took 6.5 s where three holds took 4.5. They go to the standby that spoke: if it lied, the old lead is at work.
- **That standbys only matter for ordering.** They also report results. With one of them, a lead that withheld results delayed a third of them for good, and was never blamed. The client now compares a result with the others of its block.
- **That one lead is always best.** The members of a region's dead homes all chose the same one, and a crash among 100 took 2,192 ms. Ties now go by lot.
- **That a lead's round trip can be granted to it.** A lying home chooses that figure, by answering pings late.

## What is left

A lead that withholds results is avoided for 128 s at most, since an honest one whose execution lags looks the same. False words move envelopes up to five times at once, and then an eighth of them.
