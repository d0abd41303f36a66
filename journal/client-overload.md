# Clients that make a slow network slower

**The problem.** On a machine that was just too small, `quayline-local` did not get a little slower. Its p99 jumped to
between 4 and 20 s.

**The answer.** The clients took slow validators for liars, and sent copies of their envelopes to others, which slowed
everybody further. We made a client wait longer while results came slowly, and move its envelopes one at a time. That
removed most of the copies.

**Since then,** this policy is gone, with [the client that it belonged to](client-failover.md). [Standbys](standbys.md)
replaced it, and their budget guards against the same storm. On this page a *verdict* is the old client's decision that
its validator, its *home*, had sat on an envelope. It reached that when one of six other validators, the *witnesses*,
had executed a later block.

## How we knew

We had put the jump down to [the cost of signatures](cpu-slack.md) on the EPYC. But half of the Xeon does the same:

    taskset -c 0-15 tallyrun-lab run scenarios/quayline-local.toml --seconds 20 --out DIR

The members sent late there, so our first guess was that the lab was starved of CPU. Giving it more (`NICE=15`) made
them punctual and the p99 worse: 11,840 and 8,256 ms, against 2,416 and 4,640. The lab's CPU doubled. Starvation had
been hiding a storm of copies, and real members, who have machines of their own, would have had all of it. In one run
they sent 112,247 extra copies of some 74,000 envelopes.

We logged each verdict with the envelope's later fate. Nearly all of the first ones were wrong. The home had got the
envelope ordered in good time, and was only executing that block later than the quickest of the six witnesses. One such
verdict moved all the member's envelopes, each to six validators, which slowed everybody and brought more verdicts.

## Telling overload from lies

A member sees two times. The *lag* lasts until its envelope's block is made, and the *finish* from then until the result.

| Situation | Median lag, ms | Median finish, ms |
|---|---|---|
| 33 lane forkers | 490 to 540 | 740 to 840 |
| Short of CPU, no storm | 310 to 360 | 1,070 to 1,240 |
| In a storm | 470 to 840 | 1,800 to 3,100 |

The client had learned only the lag, which says more about liars than about load. So we let it learn the finish too, and
called what a usual finish has beyond 900 ms the client's *strain*.

## What we tried

Names in capitals are variables of [`experiments/client/overload.patch`](../experiments/client/overload.patch), which
applies to d443bab and prints a line for each copy. The machine's speed drifts, and only the rows of one group took
turns.

| Group | Variant | Worst member's p99 in each run, ms | Extra copies in each run |
|---|---|---|---|
| The lab as it is | Before (`GAIN=0`) | 4,256; 3,520; 2,960 | 11,472; 1,129; 3,257 |
| | Wait longer by twice the strain | 2,608; 2,304; 2,912 | 3; 2; 0 |
| | The same with `NICE=15`, as are all below | 3,056; 2,944; 7,360 | 11,407; 560; 65,106 |
| Learn the finish sooner | `GROW=300` | 5,504; 2,896; 3,408; 2,800 | 43,737; 6,043; 3,279; 1,446 |
| | `GROW=2000` | 5,312; 3,840; 2,112; 5,216 | 32,159; 17,670; 431; 40,391 |
| Past 200 ms of strain (`GROW=200`) | No spare copies (`CALM=1`) | 3,984; 2,832; 2,688; 3,664 | 6,090; 1; 432; 6,364 |
| | and envelopes move one by one (`CALM=3`) | 3,648; 3,216; 3,200; 3,840 | 296; 61; 1,755; 2,371 |
| As shipped | Before | 8,832; 4,192; 4,992; 6,208 | 126,065; 77,517; 73,844; 92,739 |
| | **Wait longer, and move one by one (`CALM=2`)** | 3,904; 4,128; 2,944; 5,248 | 5,737; 4,367; 0; 16,891 |

Waiting longer is not enough by itself, however fast the finish is learned, because some validator is always later still.

Sending no spare copies under strain does best, and was the product for one commit (af0ccb7). But the finish depends on
the home's word. A liar could hold results back for a few seconds, and then censor a member who would send a single
copy, to another liar one time in three. Moving envelopes one by one gave a liar less. No envelope waited past its own
deadline, and the cap on that was unchanged.

## On the EPYC

Two commits at a time ran `quayline-local` in turns, for its full minute. d443bab has the old client. *Held* is how many
seconds the host kept our cores waiting in each run.

| Commit | Worst member's p99 in each run, ms | Held in each run, s |
|---|---|---|
| d443bab, going first | 18,816; 6,304; 3,712; 3,200; 1,992 | 247; 148; 10; 2; 1 |
| af0ccb7 | 3,888; 2,832; 1,904; 1,752; 1,680 | 150; 39; 1; 0; 0 |
| **d223a53**, going first | 3,760; 2,784; 2,576; 1,800; 1,848 | 56; 7; 5; 1; 2 |
| d443bab | 3,264; 3,632; 2,144; 3,504; 2,080 | 31; 22; 5; 13; 1 |
| d223a53 alone, with timeouts logged | 4,480; 2,160; 1,840; 1,992; 1,976; 2,032 | 64; 13; 2; 2; 5; 9 |

The host's load explains more than the commit does, and the ranges overlap. In the runs that were held for under 2.5 s
the old client had 1,992, 2,080 and 3,200 ms, and the new ones 1,680 to 1,904.

The views that were lost in the last row were those of leaders who were silent or half a second late, and one
[at the start](restarts.md#a-view-lost-at-the-start).

## What it cost

- A liar could teach its members the longest wait about three times as fast as before. It could also make them move one
  by one, so that more of their envelopes waited that long. None of the lab's liars tried.
- Only 128 envelopes listened to witnesses at once. Under overload, a member with many hundreds a second at a censor might
  find that some waited for a timer instead, which was four times as long.
- A clock that ran ahead, or a network with delays much longer than `continents`, looked like strain.
- Against the lab's liars we found no cost. Single runs of two kinds had come out 900 ms worse, so we ran those in turns
  with a59f78f (`liars --validators 100`, seeds 1 to 3).

| Liars | p99 before, ms | p99 after, ms |
|---|---|---|
| `flooder` | 1,912; 2,192; 1,976 | 2,160; 1,968; 2,256 |
| `equivocator` | 2,336; 2,400; 2,368 | 2,128; 2,560; 1,880 |
