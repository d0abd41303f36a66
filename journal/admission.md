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
