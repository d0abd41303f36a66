# The window: a member signs nothing that would have to wait

**The problem.** An overload made the network collapse, and it stayed down when the load had gone. With release 0.4.1, `execution-overload` fell from 6,700 matched trades a second to 4,700 at twice the load and 990 at
five times, and was at 3,530 afterwards. `lines-overload` fell from a peak of 8,500 to 1,330, and was at 260 afterwards. Refused envelopes were uploaded again and again, what got in had lost its other side, and each
expiry was then asked about at every validator. Execution's window also kept itself on in a congestion, by its own refusals.

**The answer.** The queue moves in front of the signature. The client keeps a window on what it has signed and without a result ([`flow.rs`](../crates/client/src/policy/flow.rs)), and the sending engine lets the rest wait
unsigned ([`queue.rs`](../crates/sender/src/queue.rs)). For a caller with a patience, a lasting overload is rationed by lots that both sides of a trade draw alike ([`ration.rs`](../crates/sender/src/ration.rs)), against
[shares](../crates/protocol/src/api/share.rs) that members sign and validators pass on. That replaces [periods and leftovers](matched-overload.md), giving way, and the kept places in line.

## What was decided

| Question | Choice | What else was considered |
|---|---|---|
| Is an entry turned back by default? | No. Only a caller that gives a patience loses anything | A program that pours a file into an outbox always has a standing queue, and would have had half of it turned back |
| One patience, or two? | Two: the longest wait, and the wait in a lasting overload | With one of 30 s, every trade waits 30 s and goes stale. With one of 1 s, a burst or an outage turns back what could have been carried |
| When does an overload last? | When results have come for 3 s, and the backlog is still at its peak | Comparing with the backlog of 3 s before took a burst of 2 s for an overload |
| How do shares travel? | Signed by the member, posted to two validators, and passed on once | Unsigned, a member would have to ask 2f+1 validators twice a second. Read from the chain, they come 2 s late and can only fall. On a rotating validator, they are a burst of 800 KB on its line |
| Whose word brings the window into force? | That of f+1 validators, or results that take over 4 s | Two liars that took turns could start it on an idle network |
| When does a counterparty's share count? | Only while the member has itself seen a shortage | A party could announce a share of nothing on an idle network, send its own side, and show its counterparty as the one that failed |
| What is rationed? | Only new business | A cancellation's lot would be that of its trade, so an instruction from before the overload could not have been cancelled during it |

A share is never an input to anybody's window, so a false one gains no room. A validator can only withhold a share or show one that is up to 5 s old, and the member's second validator, which changes twice a second, mends that.

## What each step gained

These are single runs of `execution-overload`, shortened to 85 s, on eight cores of a busy machine. What execution could carry there varied from 11,000 to 16,000 results a second, so the table gives settled trades for each result. Without an overload that is 0.39.

| The window | Twice the load | Five times | p99 at five times, ms |
|---|---|---|---|
| An equal part for each member, a gate at the window, and a span that grows whenever refusals pause | 0.331 | 0.304 | 3,104 |
| The same with a fixed span. It had not regained the usual load 15 s after the overload | 0.338 | 0.342 | 2,160 |
| Parts by what a member usually sends, a gate at 1.4 windows, and a span that grows fast only while the chain has room | 0.363 | 0.353 | 1,952 |
| That with a queue of 500 ms and a span of 1.4 s, beside another run | 0.331 | 0.330 | 2,736 |

- **Whatever moves a share parts trades,** since their sides are up to 2 s apart. A gate that turns entries back by their age does so too.
- **Equal parts starved the market maker,** whose share fell to 1% while small members signed everything, and filled their windows with payments.
- **A fixed span starves** when results take longer without any queue: a member's rate then shrinks with every round trip. `results_that_are_slow_without_a_queue_do_not_starve_the_window` shows it.
- **Execution's window had a second latch.** With a third of the validators dead, a result takes longer than the 6Δ that it looked back. It shrank, refused and so kept itself on, and `crash-overload` fell to 23% of its
  usual rate. It now looks further back the longer execution has kept up, and the same run kept 104%.
- **Members that heed their windows yield to those that do not,** as delay-based TCP does to loss-based. In `heedless-overload` they kept 26% of their trades, and 65% once a window always had room for 92% of the member's usual part of the chain. [Validators now guard them.](steady-shares.md)
- **A wrong guess.** We took 1.5 s without a result for an outage. A member whose window is full gets its results in one lump for each round trip, so on narrow lines it never began to ration, and waited for 30 s.
- Checking every share took over a third of the lab's time, with a hundred members in one process. Clients that share a verifier now check each share once.

## Where that left it

[Steady shares](steady-shares.md) has what came next, and the present figures. These are `tallyrun-lab run scenarios/NAME.toml` with fresh seeds and the release build, each on 8 of 32 quiet EPYC cores, four at a time. The figures are matched trades a second, and the p99 of what was certified in ms.
No run had a violation, an expiry or an unanswered envelope. A miss is in bold. The peak is about 6,700 in execution. On lines it was 8,500 with release 0.4.1.

| Scenario, seed | Refused at the usual load | Twice | Five times | Afterwards |
|---|---|---|---|---|
| `execution-overload`, 2471406930 | **4.9%** | **5,960**; 2,624 | **5,723**; 2,448 | 6,799 |
| 3196539091 | **3.9%** | **5,932**; 2,400 | **5,692**; 2,432 | 6,784 |
| 1925409564 | none | **5,909**; 2,464 | **5,634**; 2,432 | 6,700 |
| with 7 validators, 1410923131 | none | **5,741**; 2,944 | **5,809**; 2,672 | 6,703 |
| `lines-overload`, 4196320812 | **24%** | **7,118**; 4,192 | 8,065; 2,976 | **5,778** |
| 1062682517 | **27%** | 7,624; 3,344 | 8,276; 3,456 | **5,452** |
| 3725355395 | **16%** | 8,411; 3,536 | 9,258; 3,456 | **5,906** |

- `plain-overload` kept 95% at five times the load, with a p99 of **3,664**. `crash-overload` kept **82%** before the crash and 97% after it.
- In `heedless-overload` the others kept **65%** beside members that ignore their windows, and **70%** without the liars. The liars alone cost about 1%.
- `matched-overload` kept 96%. It, `closing-burst`, `backlog` and `overload` met their limits.

Execution stays full in these overloads, but a result settles 0.35 to 0.37 trades where it usually settles 0.40. Shares that move between a trade's sides, and cancellations of instructions that were never sent, are the likely causes.
On lines, why work is still turned back at the usual load has not been traced.

## What is left

Whoever names a trade can search for an id with a low lot. That puts it ahead of the counterparty's other trades, but gets nobody more room. Expiries are still stated one envelope at a time, since a statement is part of every saved proof.
