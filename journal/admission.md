# When to refuse, and whom

## The problem

A validator must refuse explicitly when execution lags, when its lane is full and when there is no
quorum. It must take work again at once afterwards, and a heavy member must not crowd out a small one
that uses the same validator.

## Two bounds on lag

The first version counted only work, in bytes. That bounds memory, but a bound large enough for
400,000 tx/s is eight seconds of work at 40,000 and a minute at 5,000. In an overloaded run
([validator-threads.md](validator-threads.md), seed 0) execution fell 45 blocks behind with no
submission refused for it.

So a backlog also begins when a committed block has waited two seconds to be executed here. Both
bounds end at half, so that a validator does not flap at the edge.

I considered two other clocks and rejected them without building them. The distance in *block time*
between the committed and the certified block jumps after a partition, and so does the age of the
oldest *uncertified* block. Either would refuse work in the very moment of healing, for a round trip.
The wait for local execution has no such jump.

## Shares of the lane

| Option | Why not |
|---|---|
| First come, first served | Whoever sends most gets most of what room appears. |
| An equal share for each party | With 100 members and one active, 99% of the lane would lie idle. |
| A queue for each party, served in turn | The wait is hidden instead of refused, and submissions lose their order. |
| **A share that is a multiple of the room left** | Chosen. |

This is the dynamic threshold that Choudhury and Hahne gave for the shared buffers of switches. A party
may have four times the remaining room pending. It needs one counter for each party with something
pending, and no knowledge of who else might send. The factor of four was not tuned; it lets a lone
party use four fifths of the lane. The options above were reasoned about, not run.

## No quorum

The test is that nothing has committed for two seconds, not that too few links are up. Links can be up
while views fail, and after a partition the first commit is the proof that work will drain. The price
is that the first transaction after healing starts one commit later than it could have.

## Refusing sooner

`backlog` then missed its bound on lag, with 6.7 MB against 6 (seed 717000444). When refusals ended,
everything that members had kept back came in at once, and counted as lag only when it committed, 0.8 s
later. Work now counts from the proposal that orders it. The same seed gave 5.1 MB, and two others 2.7
and 3.4.

A review showed that liars who keep blocks full could then hold everybody in `backlog`. So what counts
is the work waiting in all lanes but the f fullest, which they cannot inflate: 3.2 MB on that seed.

## When execution really cannot keep up

`burst` never made anybody refuse, because the validators were simply fast enough. `overload` holds them
to 20,000 tx/s and offers 40,000: first from all members, then three quarters of it from one. It failed
at once, in three ways.

1. **Refusals came too late, and ended in a flood.** Lag shows a second after the work was taken. When a
   backlog ended, all that members had kept back came in within that second, and began the next.
2. **A backlog refuses everybody,** and a party's share shrank only with the bound in bytes, which was
   never near. A refused member also goes to the next validator, and gets a share there too.
3. **Clients sent overdue envelopes again,** which kept the overload alive long after its cause. That
   ended when they began to ask a witness what it has executed.

Now a validator measures how fast it executes. Once 250 ms of work are waiting, and for 5 s after, its
lane takes only one n-th of what can be executed in `max_lag_ms`, and a party half of what the others
leave. That is a window, so it needs no news from anybody. It is off otherwise, because one n-th is
little for a busy member of a large network.

`tallyrun-lab run scenarios/overload.toml --seed 1`, on eight cores of a crowded machine:

| | Certified, tx/s | Most lag, blocks | Small members' p99 beside the giant | p99 from 10 s after each phase |
|---|---|---|---|---|
| As it was | 8,429 | 61 | over 1% refused | over 1% refused |
| A limit for each party alone | 8,805 | 29 | the same | the same |
| A limit for the lane too, in bytes | 11,828 | 15 | the same | the same |
| And the client that asks a witness | 13,966 | 14 | the same | 1,296; 1,384 |
| **Counted in transactions** | 14,389 | 8 | 2,336 | 1,296; 1,288 |

Bytes were the wrong guess. The giant's large envelopes have a fraction of the bytes for each transaction,
so it filled the executor while the small members filled the window. The lab's slowdown is by
transactions too, which favours this choice; where signatures are the limit, it has not been tried.

When all overload together, the member that fared worst got 29% to 48% of its transactions through
(seeds 1 and 2, and seed 3 with four validators), where a quarter is its ordinary rate.

## A lump is not an overload

A review found two faults in that rule, by reading. One failed view makes several blocks commit at once,
which can be 250 ms of work on a healthy network, and a busy member was then refused for 5 s.

The first cure was to wait: strain began only when a queue that was 750 ms old still grew. That is too
late. On `overload`, seed 1, the lag reached 13 blocks, and over 1% of what the small members sent beside
the giant was refused. The blocks' times tell the two apart at once: a lump spans the stall that caused it.
So strain begins only with a queue that takes longer to execute than it took to come in. Once it has
begun, any queue still prolongs it. The same seed then lagged by 9 blocks, with a p99 of 2,992 for them.

And the pace counted the time spent on envelopes that the filter drops, so liars could lower it with junk.
A block's time now counts only by the share of its bytes that was kept. Junk meets the two bounds on lag.
