# Clients that make a slow network slower

## The problem

On a machine that is just too small, `quayline-local` did not get a little slower. Its p99 jumped to between 4 and 20 s.
We had put that down to [the cost of signatures](cpu-slack.md). Half of the Xeon does the same:

    taskset -c 0-15 tallyrun-lab run scenarios/quayline-local.toml --seconds 20 --out DIR

The members sent late there, so our first guess was that the lab was starved. Giving it more (`NICE=15`) made them
punctual and the p99 worse: 11,840 and 8,256 ms, against 2,416 and 4,640. The lab's CPU doubled. Starvation had been
hiding a storm, and real members, who have machines of their own, would have had all of it: in one run they sent 112,247
extra copies of some 74,000 envelopes.

We logged each verdict with the envelope's later fate. Nearly all of the first ones were wrong. The home had got the
envelope ordered in good time, and was only executing that block later than the quickest of six witnesses. One such
verdict moved all the member's envelopes, each to six validators, which slowed everybody and brought more verdicts.

## Telling overload from lies

A member sees two times: the *lag* until its envelope's block is made, and the *finish* from then until the result.
Medians in ms:

| | Lag | Finish |
|---|---|---|
| 33 lane forkers | 490 to 540 | 740 to 840 |
| Short of CPU, no storm | 310 to 360 | 1,070 to 1,240 |
| In a storm | 470 to 840 | 1,800 to 3,100 |

The client had learned only the lag, which says more about liars than about load. So what a usual finish has beyond
900 ms now counts as *strain*.

## What we tried

Names in capitals are variables of [`experiments/client/overload.patch`](../experiments/client/overload.patch), which applies to
d443bab and prints a line for each copy. The worst member's p99 in ms, and the extra copies, for each run. The machine's
speed drifts, and only the rows of one group took turns.

| Group | | p99 | Copies |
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

Patience alone is not enough however fast it is learned, because some validator is always later still.

Dropping the spares does best, and was the product for one commit (af0ccb7). But the finish is the home's word: a liar
can hold results back for a few seconds, and then censor a member who will send a single copy, to another liar one time in
three. Moving one by one gives it less. No envelope waits past its own deadline, and the cap on that is unchanged.

## On the EPYC

`quayline-local` for its full minute, in turns. In brackets is how many seconds the host kept our cores waiting.

| | p99 |
|---|---|
| d443bab, going first | 18,816 (247); 6,304 (148); 3,712 (10); 3,200 (2); 1,992 (1) |
| af0ccb7 | 3,888 (150); 2,832 (39); 1,904 (1); 1,752 (0); 1,680 (0) |
| **d223a53**, going first | 3,760 (56); 2,784 (7); 2,576 (5); 1,800 (1); 1,848 (2) |
| d443bab | 3,264 (31); 3,632 (22); 2,144 (5); 3,504 (13); 2,080 (1) |

The host's load explains more than the commit does, and the ranges overlap. In the runs that were held for under 2.5 s
the old client had 1,992, 2,080 and 3,200, and the new ones 1,680 to 1,904.

Six more runs of d223a53, with timeouts logged, gave 4,480 (64), 2,160 (13), 1,840 (2), 1,992 (2), 1,976 (5) and 2,032 (9).
The views that were lost there were those of leaders who were silent or half a second late, and one
[at the start](restarts.md#a-view-lost-at-the-start).

## What it costs

- A liar can teach its members the longest wait about three times as fast as before. It can also make them move one by one,
  so that more of their envelopes wait that long. None of the lab's liars tries.
- Only 128 envelopes listen to witnesses at once. Under overload, a member with many hundreds a second at a censor may
  find that some wait for the fallback, which is four times as long.
- A clock that runs ahead, or a network with delays much longer than `continents`, looks like strain.
- Against the lab's liars we found no cost. Single runs of two kinds had come out 900 ms worse, so we ran those in turns with
  a59f78f (`liars --validators 100`, seeds 1 to 3). Flooders: 1,912; 2,192; 1,976 before and 2,160; 1,968; 2,256 after.
  Equivocators: 2,336; 2,400; 2,368 before and 2,128; 2,560; 1,880 after.
