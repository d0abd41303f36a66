# When to refuse, and whom

**The problem.** A validator must refuse explicitly when execution lags, when its lane is full and when there is no
quorum. It must take work again at once afterwards, and a heavy member must not crowd out a small one that uses the same
validator.

**The answer.** A validator refuses everybody while too much work has waited too long for execution, which is called a
*backlog*. Before that, a party may have only a multiple of the lane's remaining room pending. And once work comes in
faster than it can be executed, each validator keeps to its own part of what the network can do.

**Since then,** [one window and one rule for sharing](overload.md) have replaced all but the backlog.

## Two bounds on lag

At first the lag was counted only as work, in bytes. That bounds memory. But a bound that is large enough for 400,000
tx/s is eight seconds of work at 40,000 tx/s, and a minute at 5,000. In an overloaded run ([seed 0
here](validator-threads.md#allocator-and-priorities)) execution fell 45 blocks behind, and no submission was refused for
it.

So a backlog also begins when a committed block has waited two seconds to be executed by this validator. A backlog ends
only when both measures are down to half, so that a validator does not flap at the edge.

I considered two other measures of time, and rejected them without building them. One was the difference between the
times written in the last committed block and the last certified one. The other was the age of the oldest uncertified
block. Both jump after a partition, so either would refuse work for a round trip in the very moment of healing. The wait
for local execution has no such jump.

## Shares of the lane

These options were reasoned about, and not run.

| Option | Why not |
|---|---|
| First come, first served | Whoever sends most gets most of what room appears. |
| An equal share for each party | With 100 members and one active, 99% of the lane would lie idle. |
| A queue for each party, served in turn | The wait is hidden instead of refused, and submissions lose their order. |
| **A share that is a multiple of the room left** | Chosen. |

This is the dynamic threshold that Choudhury and Hahne gave for the shared buffers of switches. A party
may have four times the remaining room pending. That needs one counter for each party with something
pending, and no knowledge of who else might send. The factor of four was not tuned; it lets a lone
party use four fifths of the lane.

## No quorum

A validator says that there is no quorum when nothing has committed for two seconds. It does not count its links, because
links can be up while views fail, and after a partition the first commit is the proof that work will drain. The price
is that the first transaction after healing starts one commit later than it could have.

## Refusing sooner

The scenario `backlog` slows execution down, and demands that the lag stay under 6 MB. It then reached 6.7 MB (seed
717000444). When the refusals ended, everything that members had kept back came in at once, and it counted as lag only
when it committed, 0.8 s later. So we counted work from the proposal that orders it. The same seed then gave 5.1 MB, and
two other seeds 2.7 and 3.4 MB.

A review showed that liars who keep blocks full could then hold everybody in a backlog. So what counts now
is the work that waits in all lanes but the f fullest, which the liars cannot inflate. That gave 3.2 MB on the same seed.

## When execution really cannot keep up

The scenario `burst` never made anybody refuse, because the validators were simply fast enough. So `overload` holds them
to 20,000 tx/s and offers 40,000. First that load comes from all members, and then three quarters of it from one, the
*giant*. The validators failed it at once, in three ways.

1. **Refusals came too late, and ended in a flood.** Lag shows a second after the work was taken. When a
   backlog ended, all that members had kept back came in within that second, and began the next.
2. **A backlog refuses everybody,** also the small members. A party's share was meant to shrink first, but it shrank
   only near the bound in bytes, which was never reached. A refused member also goes to the next validator, and gets a
   share there too.
3. **Clients sent overdue envelopes again,** which kept the overload alive long after its cause. That
   ended when they began to ask [another validator](client-failover.md#the-witness) how far the chain had got.

Now a validator measures how fast it executes. Once 250 ms of work are waiting, and for 5 s after, it is under *strain*.
Each of the n lanes then takes only one n-th of what can be executed in `max_lag_ms`, and a party half of what the
others leave of that. This limits what is outstanding, as TCP's window does, so it needs no news from any other
validator. Without strain the limit is off, because one n-th is little for a busy member of a large network.

The table shows `tallyrun-lab run scenarios/overload.toml --seed 1`, on eight cores of a crowded machine. Each row adds
to the one above. Where over 1% is refused, the p99 is infinite.

| Variant | Certified, tx/s | Most lag, blocks | Small members' p99 beside the giant, ms | p99 from 10 s after each of the two phases, ms |
|---|---|---|---|---|
| As it was | 8,429 | 61 | over 1% refused | over 1% refused |
| A limit for each party alone | 8,805 | 29 | the same | the same |
| A limit for the lane too, in bytes | 11,828 | 15 | the same | the same |
| And the client that asks a witness | 13,966 | 14 | the same | 1,296; 1,384 |
| **Counted in transactions** | 14,389 | 8 | 2,336 | 1,296; 1,288 |

Counting that limit in bytes was the wrong guess. The giant's large envelopes have a fraction of the bytes for each
transaction, so it filled the executor while the small members used up the limit. The lab slows execution by
transactions too, which favours this choice. It has not been tried where signatures are the limit.

When all members overload the network together, the one that fared worst got 29% to 48% of its transactions through
(seeds 1 and 2, and seed 3 with four validators). Its ordinary rate would be a quarter of them.

## A lump is not an overload

A review found two faults in that rule, by reading. The first was that one failed view makes several blocks commit at
once. That lump can be 250 ms of work on a healthy network, and a busy member was then refused for 5 s.

Our first cure was to wait, so that strain began only when a queue that was 750 ms old still grew. That is too late. On
`overload`, seed 1, the lag reached 13 blocks, and over 1% of what the small members sent beside the giant was refused.
The times in the blocks tell the two cases apart at once, because a lump spans the stall that caused it. So strain
begins only with a queue that takes longer to execute than it took to come in. Once it has begun, any queue prolongs it.
The same seed then lagged by 9 blocks, and the small members had a p99 of 2,992 ms.

The second fault was that the measured speed included the time spent on envelopes that execution drops, so liars could
lower it with junk. A block's time now counts only by the share of its bytes that was kept. Junk still meets the two
bounds on lag.

A third fault showed much later: [one large block of junk](junk.md#what-the-first-real-run-showed) could begin a strain
although it was executed at once.
