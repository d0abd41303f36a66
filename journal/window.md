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
- **A wrong guess.** We took 1.5 s without a result for an outage. A member whose window is full gets its results in one lump for each round trip, so on narrow lines it never began to ration, and waited for 30 s.
- Checking every share took over a third of the lab's time, with a hundred members in one process. Clients that share a verifier now check each share once.

## What is left

Whoever names a trade can search for an id with a low lot. That puts it ahead of the counterparty's other trades, but gets nobody more room. Expiries are still stated one envelope at a time, since a statement is part of every saved proof.
