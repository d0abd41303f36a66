# A line that has grown

**The problem.** After heavy loss all validators said for 5 to 6 s that "the lines between validators are full", although blocks and the links' rates were back within 2 s ([E10](bugs/e10-line-that-grows-again.md)).
Admissions doubled each second, so we blamed admission's window. **That guess was wrong.**

**The answer.** A validator stops taking its line for full once its links may send 32 times what they were slowed to, and have no queue. [The core's page](../crates/consensus/README.md#3-what-one-lane-can-cost-the-others-is-bounded) has the rule.
Admission is as it was. With the other last fixes, `bad-day` is back [about 2 s sooner](figures-0.5.md#the-last-fixes-of-recovery), and **`bad-day` and `shrunk` still miss their 5 s.**

## What the traces showed

We logged the line and the window ten times a second, in `weather -n 7`, in `shrunk`, and in the worst round of `bad-day` among seven validators. The cores were saturated, so the order of events counts for more than their times.

| After 8 s of loss in `weather -n 7` | Seconds from the healing, over seven validators |
|---|---|
| Blocks commit again | 1.0 to 1.4 |
| The links have their full rate, and no queue | 0.5 to 2.8 |
| Nothing in the lane is overdue | 3.7 to 5.6 |
| The validator no longer takes its line for full | 5.3 to 7.2, and 1.8 for one |

So lanes stood still on empty lines. We did not log their gaps, and infer that the links had given up batches during the loss. But heavy loss passes for a full line, which the core remembers for 5 s. On a full line it takes a missing batch for one in a queue: it asks after 8Δ, which is 1.9 s, and sends
its own last batch again after 5 s. A lane with a gap has no results, and admission rightly takes nothing more for it. The window opened fully as soon as nothing was overdue. So the doubling was, as we read it, the sum of seven lanes that came back one by one.

In `shrunk`, one validator had its full rate after 2 s, and then waited another 2 s for the batches of one block while eight more committed. Another took its line for full for 14 s after the healing, and its rate never grew as the rule demands. Clients also came back only 2 s after a window had opened.

## The options

These ran on a quiet machine of 32 cores: `bad-day --seed 2388414577` on 16 of them, and beside it `shrunk --seed 250310576` and `weather -n 7` with the seed 492793450 on four each. Each figure is one run, and bold misses a limit.
The rows ran one after the other, the first three on one machine and the last two on another. The host was noisy in the second and fourth. `experiments/run grown-line/variants` has them all.

| | `weather -n 7`: slowest call, s | `bad-day`: recovery, s | Transactions turned back or refused in it | `shrunk`: recovery, s |
|---|---|---|---|---|
| As it was | 4.2, 4.6, 4.5 | **6.5** | 101,008 | **5.4, 6.1, 5.9, 5.7** |
| No bound by results in the window for lines | 4.7, 4.1, 4.7 | **6.1** | 46,182 | 4.4, 4.2, **6.1, 7.1** |
| No window for lines at all | **6.3, 5.3, 5.1** | **6.8** | 5,292 | 3.6, 3.4, 3.6, 3.5 |
| **Chosen: a line that has grown is not full** | 4.5, 4.0, 4.0 | **5.5** | 9,741 | **6.2, 5.9,** 4.8, 4.8, **6.0** |
| That, and its congestion ends too | not run | **5.6** | 0 | **5.4,** 4.8, 3.7, **6.0** |

Without any window `bad-day` is no sooner back and `weather` is later, so no rule of admission could have mended those two. `shrunk` does gain by it. We did not trace why, and lines that stay narrow need the window.

The last row may be the better one, but one run does not show it. A congestion also keeps late lanes from being distrusted and leaders from being complained about, and lanes are late just then. So we left it to run out.

In `bad-day` the chosen rule certified 63,000 and 142,000 transactions in the fourth and fifth second, where it had been 12,000 and 67,000. The slowest member comes two seconds after that, and we do not know why.
The gain in `weather` is within the noise, and `shrunk` shows none.

## Lines that stay narrow

The rule must not take a line between two tests of its rate for one that has grown. A rate is at most three times what the line delivers, unless it is doubling after trouble or a first test was in vain. So we counted when the rule fired.

| Run | It fired while the lines were narrow | Its figures |
|---|---|---|
| `narrow-uplink --seed 2754290798` | Never | **5,949** tx/s, a gap of 2,714 ms, a share of **0.23** for TCP, and **774** expired. [The release's runs](all-scenarios.md#what-missed) had 421 and 1,054 |
| `narrow-one-uplink --seed 7109001` | Never | Meets all limits |
| Four validators on 3 and then 1.5 Mbit/s beside TCP, replayed from a trace | Twice in 36 s, for 0.1 and 0.2 s | |

**`narrow-curve`, `lines-overload`, `backlog`, `overload` and `healing_epoch` were not run with it.** It can fire only within 5 s of a slowdown, which the first two have.

When it fires wrongly, the waits are those of a free line until the next sign. They are cut to a round trip and not to nothing, so a line that flaps repeats no request sooner than a free one. Admission's window stays on throughout.

The simulator's lines never grow, so it does not run this rule, and no seed has changed its course.
