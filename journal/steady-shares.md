# Steady shares, and fair room beside members that sign everything

**The problem.** [The window](window.md) had ended the collapse, but five scenarios still missed. A result settled 0.35 to 0.37 trades where it usually settles 0.40. Up to 5% was turned back at the usual load in execution, and a
quarter on lines. Beside members that ignore their windows, the others kept 65%.

## Where it went

We had each member print its window and share every second, and counted results by kind.

| Loss | Count | Cause |
|---|---|---|
| Sides without a partner | In `execution-overload` at twice the load, 6,700 instructions a second stayed pending for 5,500 that settled. Usually the two differ by 3% | A member's share moved by 20 to 30% from one second to the next, and a trade's sides are up to 2 s apart |
| Cancellations of what was never sent | 140 a second at twice the load and 350 at five times, which is 1 and 2% | A cancellation is never rationed. That stays |
| The usual load in execution | The heaviest member alone waited, for 1 to 1.6 s | The usual load is 102% of what the slowed validators execute. Any backlog that did not shrink for 3 s counted as a lasting overload |
| The usual load on lines | In the first 6 s, 60% of what was offered had its result | A cold start. Until it is refused, the heaviest member assumes wider lines than there are, which is the likely reason. That backlog counted as an overload too |
| Afterwards on lines | The heaviest member's share stayed at a half, though its line carried everything when it ignored the window | It takes the cold start for usual, and so thinks that its part of the chain is 6 to 16%, where it is about 21%. And whenever entries waited, its results took 2.5 to 4 s in place of 1.5 |
| Members that sign everything | If all of theirs gets in, they have 42% of execution where 16% is usual, and the others keep 69% (*reasoned*) | Each lane stopped them at the same level as the others, but they used all seven lanes |

A share followed the member's own pending work, with a time constant of 2 s. A small member has 160 entries on their way, so chance alone moved it by 8%. And the loop had a delay of 2 s, so all members together swung.

## What was decided

A model ran the real `Flow`, `Line` and `Ration` for a hundred uneven members, against blocks, one executor and an outline of admission. A scenario of 130 s took it 4 s, and it settled 0.37 trades a result, as real
validators did. A small form of it is [the queue's test](../crates/sender/src/queue/tests.rs). The table has its trades for each result in `execution-overload`, and the p99 in ms.

| A share goes by | Twice the load | Five times | |
|---|---|---|---|
| The member's pending work | 0.372; 2,360 | 0.371; 2,060 | |
| How long results take, against the window's size, with an integrator | 0.368; 5,700 | 0.381; 4,200 | The size itself moved. The chain seemed to have room, since its best rate had been that of ordering in the first flood |
| The same against the span, and the chain's rate by when results come | 0.389; 2,120 | 0.379; 2,460 | It still swung, with a period of about 15 s |
| A long mean of the member's results in place of the integrator, and a low gain | 0.396; 2,180 | 0.392; 2,060 | 4 to 18% were still turned back 10 s after the overload |
| **That with a gain that rises with the error, and a mean that does not fall while results are early** | 0.395; 2,100 | 0.393; 1,760 | |

- **Offers** are a mean over 8 s, which starts anew when one over 1 s differs from it by more than chance.
- **An overload lasts** when the backlog has grown by 1.5 s of offers ([now 3 s](#a-cold-start-is-no-overload)), or has stood beyond the patience for 20 s. With only that, the heaviest member never began to ration, since its counterparties had already cut its load. Its payments
  then crowded out its trades, and a result settled 0.32. So a backlog that stands is enough once counterparties sign under nine tenths of the member's trades.
- **The usual part** is learnt until the member rations, and no longer only until its window is in force. A member that is below it allows its results up to 600 ms longer. That replaces the floor of 92%, which had kept up a lag by itself.
- **When its load falls,** a member tries its usual part of the chain's best rate at once. If only the others' load falls, it doubles its pace every 2 s, once results have been early for 6 s without a refusal. Without that a
  newcomer was turned back for 45 s after the overload. With 3 s and 1 s it mistook the model's lulls for the end, and the p99 rose to 3.6 s. It now takes 17 s, and 40 s for a member that offers in large lumps.
- **A backlog is let out evenly.** Room comes a block at a time, and all of it went into one envelope. One of 200 KB holds a lead's line of 15 Mbit/s for 1.6 s (*reasoned*).
- **Spreading from a client's first second** did not shorten the cold start on lines, and nor did a stretch of 600 ms while the chain has room.
- **A longer span was no remedy on lines.** With 2.0 and 2.2 s more settled, but the p99 at five times the load was 22 and 11 s.
- **Shares come from the nearest validator and from each other in turn,** without slack. The second used to be asked only for what was a second overdue, and could take the nearest's place. A liar could get that place, and then keep two parties' shares stale.

## Where it stands

These are `tallyrun-lab run scenarios/NAME.toml` with fresh seeds, a release build with the trace, and 8 of 32 quiet EPYC cores each, four at a time. They are from before backlogs were let out evenly. The figures are matched trades a second, and the p99 of
what was certified in ms. No run had a violation, and a miss is in bold.

| Scenario, seed | Refused at the usual load | Twice | Five times | Afterwards |
|---|---|---|---|---|
| `execution-overload`, 1682575286 | **4.6%** | 6,469; 2,336 | 6,343; 2,032 | 6,817 |
| 1880828637 | none | 6,405; 2,528 | 6,412; 2,024 | 6,774 |
| `lines-overload`, 119752143 | **16%** | 8,757; 3,936 | 9,173; 4,128 | **5,695** |

`crash-overload` kept 101% before the crash and 104% after it, and `heedless-overload` 89%. `plain-overload` kept 94 and 96%, with a p99 of **3,936** and **4,224**. There members sign 12 s of work in the 3 s before their windows
come into force, and the heaviest is then refused for seconds whenever the lag peaks.

With backlogs let out evenly, and without the trace, the waits on lines are shorter. In this round the cores waited for their host for 74 s in all, where they had for under 4 s before. We have not shown that this explains the third run.

| Scenario, seed | Refused at the usual load | Twice | Five times | Afterwards |
|---|---|---|---|---|
| `lines-overload`, 4184109907 | **12%** | 7,987; 3,616 | 9,361; 3,392 | 6,017 |
| 1805652781 | **8.5%** | 8,886; 3,824 | 9,305; 3,456 | **5,907** |
| 3754917590 | **25%** | **6,870**; 3,344 | **6,956**; 3,584 | **5,909** |
| `execution-overload`, 2503417012 | **4.8%** | 6,409; 2,384 | 6,246; 2,096 | 6,652 |

On lines the heaviest member's machine carries 10.5 of its 15 Mbit/s on average, and the whole line in its busiest seconds. A member that ignored its window there had worked off the cold start after 12 s, and then had a p99 of 2.5 s.
So the line suffices, and the window is still too tight for a member whose results take 1.3 to 1.8 s without a queue. A span that follows the member's own least delay [failed on the model](#when-capacity-returns).

## When capacity returns

All of the above was tuned on overloads that end because the load falls. [K17h](bugs/k17h-rationing-outlasts-narrow-lines.md) is one that ends because the lines recover. The queue's model showed it once its lines could narrow to an eighth, with slow results
and steady refusals. The table has the seconds from their recovery until the last entry was turned back, and what settled of the narrow capacity in two long spells.

| On the model | After 30 s, with results of 2.5 s | After 120 s, with results of 3.5 s | Settled then | Settled with results of 1 s |
|---|---|---|---|---|
| Before | 15.7 | 22.4 | 11% | 98% |
| A floor of an eighth of the usual rate | 15.7 | 22.3 | 12% | 98% |
| A floor of what the smallest window carries | 15.7 | 17.0 | 43% | 98% |
| A jump to the usual rate once calm | 11.8 | 16.1 | 17% | 98% |
| Doubling each second while results are early, up to the usual rate | 10.1 | 15.9 | 27% | 99% |
| That with the second floor, and the usual rate from before the overload | 6.4 | 9.3 | 43% | 69% |
| That only after 2 s without a refusal | 6.4 | 9.3 | 43% | 98% |
| That in spite of refusals, but only with 0.8 s to spare | 6.9 | 10.7 | 43% | 96% |

The window's usual rate fades within a minute, so neither a floor nor a jump that goes by it helps after a long spell. **The pace now doubles on the condition of either of the last two rows.**

A span of 1.2 or 1.5 times the member's least delay in 5 s raised the 11% to over 90%. But a standing queue is part of that least delay, so the span fed itself. With 1.2, waits at five times the load rose from 2.2 to 4.8 s, and three of the queue's tests failed.

The next figures are of `tallyrun-lab run scenarios/narrow-uplink.toml --heeding`, with fresh seeds and a release build, on 8 of 32 quiet EPYC cores beside up to three other runs. Each row is three runs, unless it says otherwise. Times count from the recovery, in steps of 2 s.

| | Certified a second while narrow | 30,000 of 40,000 a second within | Last turned back within |
|---|---|---|---|
| Before, at 031fef06 | 5,500 to 5,800 | Over 24 s. It was at 12,000 to 14,000 then | Over 24 s |
| Doubling after 2 s without a refusal, six runs | 5,500 to 6,300 | 16 to 20 s | 20 s or more |
| The same with 0.8 s to spare, and without a bound | 5,700 to 6,200 | 16 to 20 s | 16 to 20 s |
| **The second row, or with 0.8 s to spare in spite of refusals** | 5,800 to 6,400 | 12 to 14 s | 16 to 18 s |

The model had not shown that refusals hold the pace down for 5 s longer. We left the bound in, since it keeps a lull in an overload by load from doubling everybody's pace. With the second row, `backlog --heeding` turned work back for 6 to 10 s after execution was fast again, and before for 14 to 16 s.
The last row has run on no other scenario. On the model it lengthens the longest wait on lines that stay narrow from 2.6 to 4.3 s.

## A cold start is no overload

These are the first 20 s of the two scenarios, in runs of 40 s on the same machine, and the percentage that was turned back in each run.

| Growth that makes an overload last | On lines | In execution |
|---|---|---|
| 1.5 s of offers, as before | 13.9, 0, 2.0 | 0.9, 0, 3.1 |
| 3 s | 2.4, 5.5, 0 | 0, 0, 0.3, with a stretch that grows whenever refusals pause |
| 1.5 s beyond a fifth of the offers | | 0, 0, 0.8 |
| 1.5 s, not counting the first 10 s of results | 0, 22.1, 6.3, and with that stretch 0, 4.1, 0 | 0, 0.9, 0 |
| **3 s, not counting those** | 0, 0, 0 | |
| That with the whole stretch at the start | 0, 0, 0, but a p99 of 6.4 to 7.9 s in place of 4.5 | |

A member that began to ration on lines never stopped in those 40 s, and one that did not had worked off its backlog. So the mistake lasts, and it pays to wait. The price is that a client which starts in an overload waits longer:
on the model its longest wait at four times the load rose from 5.6 to over 12 s. The third row let waits at 1.15 times the load reach 8.8 s on the model, where the second had 6.2 s and the first 4.8 s.

These are whole runs with the bold row, and with the second row of the table before. The figures are as [above](#where-it-stands).

| Scenario, seed | Refused at the usual load; p99 | Twice | Five times | Afterwards |
|---|---|---|---|---|
| `execution-overload`, 1580347079 | **0.59%**; 5,504 | 6,567; 2,304 | 6,441; 2,032 | 6,898 |
| 1577088543 | none; 2,928 | 6,453; 2,368 | 6,496; 1,976 | 6,833 |
| 1688567339 | none; 3,216 | 6,479; 2,336 | 6,458; 1,968 | 6,923 |
| `lines-overload`, 449535296 | none; 4,512 | 9,473; 4,048 | 9,344; **5,952** | 6,255 |
| 347385650 | none; 7,200 | 9,441; 3,776 | 10,206; 3,616 | **5,779**, with **9.6%** refused |
| 385358915 | none; 4,640 | 10,395; 3,920 | 9,047; 3,904 | 6,621 |

The cold start on lines is as slow as it was. `crash-overload` met its limits three times, but kept only 90 to 92% before the crash, where one earlier run had kept 101%. `plain-overload` had 18,450 to 18,780 results a second at five times the load, with a p99 of 3.9 to 4.8 s.
At 031fef06 it had 19,130 to 19,470 and 3.3 to 3.8 s, but those runs had the machine to themselves. The later onset is the likely cause of both.

## Members that sign everything

Validators now count what each payer has had of all lanes, and [hold it to 1.3 times its usual part](../crates/admission/README.md#parties-that-ignore-their-windows) while execution lags. These are single runs of `heedless-overload`.

| A party with an excess is refused while a block has waited | Its quota, in usual parts | The others keep |
|---|---|---|
| 500 ms, on a busy machine | 1.4 | 63% |
| 62 ms | 1.4 | 86% |
| 31 ms, as it is now | 1.3 | 89% |
| at all | 1.2 | 94% |

Heeding members settle at a lag of about 500 ms, so each dip below that let in a flood. A mean of each party's recent use, in place of an excess that is paid off, would let it overshoot in all lanes at once (*reasoned*).
