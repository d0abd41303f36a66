# E10: when a busy validator's line has shrunk for some seconds and is whole again, its new batches wait for over 5 s

State: open

**How it showed.** In the links' simulation, while mending [E3](e3-slow-after-loss.md). A validator that sends 1.5 MB/s of batches had a line of 250 kB/s for 6 s. After that, a new batch took 7.5 s to reach its peers.
The simulation has no admission, which would keep the backlog shorter. But `narrow-uplink --small --seed 2898222291`, on busy cores, reported a recovery of 7.8 and 9.2 s, and 14.7 s before E3 was mended;
we have not shown that its cause is the same.

**Cause.** A line that has been full is tried gently, by a sixth of its capacity each second, so that a TCP flow beside the links keeps a share.

**What was tried.** The doubling that mends E3, on a simulated line of 100 kB/s that stays small. It overruns the line in every cycle, and made the median vote wait half a second. So it is
kept to lines on which no validator can work anyway.

Later, nine other ways to rise were built and run in the simulation. Each ran after spells of 4 to 8 s, and on a line of 1 MB/s that stays too small. All nine failed a test of such lines, so none is in the code, and nothing has cost anything.
The limits are 3 s for a new batch, and 50 and 250 ms for the votes.

| The rate | A new batch, s | Votes behind a deep queue that stays: median and p99, ms |
|---|---|---|
| as it is | 6.7 to 7.9 | 3; 153 |
| goes to 3 times what is delivered, once that is 5% above the old capacity | 6.3 to 7.6 | 3; 463 |
| to 20 times | 5.5 to 6.7 | 6; 980 |
| doubles every 150 ms, after 2 s of a clear path | 2.4 to 4.2 | 114; 989 |
| the same after 0.5 s | 1.6 to 2.9 | 381; 998 |
| doubles every 600 ms from the start, and goes to 8 times what is delivered above the capacity | 2.7 to 3.7 | 42; 279 |

So most of the time passes before the rate is back at the old capacity, and it is not enough to be bolder after that. Until then a line that has grown looks the same as one that has not, and what goes beyond it sooner
fills the queue of one that is still small. The last row is near both limits, but failed three tests. None was run beside a TCP flow.
A fix needs a probe that is short enough to do no harm, such as a train of packets whose spacing the receiver reports. That changes the links' format, and has not been built.

Doubling once a quarter more than the old capacity is delivered took the simulation from 6.8 to 6.1 s, and is not in. With admission and clients, the scenario `shrunk` took 8 to 13 s before
[the other fixes of recovery](../recovery-from-bad-lines.md), and 4.0, 6.3 and 4.4 s after them. So it still misses its limit in some runs.

**After loss.** `tests/outside/run --seed 492793450 --only 'weather -n 7'` has 8 s of heavy loss. All validators then refuse work because "the lines between validators are full", for 3.8 to 6.5 s, and for 4.5 s in one run with
[the window](../window.md). With [steady shares](../steady-shares.md), 14 calls took up to 6.9 s on cores that were 86% busy. Blocks came again within 2 s, and what got in took about a second. But admissions only doubled each second, from 29, and refusals ended after 6 s. That the links' rate is the cause was not traced there.

In `healing_epoch -n 7` with the seed 915172380, three calls took 5.0 to 5.4 s after a single second of loss. There `tallyrun_link_rate_bytes` fell to 9 to 21 kB/s for each peer, and rose by about a third each second. The refusals ended when it jumped, 4.5 to 6 s later.
In three later runs of `weather -n 7`, of which one broke the 5 s, the links' rates were back within 2 s, yet the refusals lasted 5 to 6 s.

**That was traced, and is not admission's window.** After the loss a validator took its line for full for another 5 s, and so waited 8Δ before it asked for a batch that had been lost. Its lane had no results meanwhile, so it refused.
Those waits now end when the links' rate is back, which the tests `once_the_line_has_grown_*` show. [The trace, the options and their numbers](../grown-line.md).

**With release 0.5.0,** `shrunk --seed 250310576` recovered in 5.5 and 6.8 s. `bad-day --seed 2388414577` took 7.6 and 6.2 s after six seconds in which all lines lost half of their packets, half of the validators paused and a third got new addresses.
With the shorter waits `bad-day` takes 5.5 s and `shrunk` 4.8 to 6.2 s, so **both still miss their 5 s.** What is left of `bad-day` has not been traced.

## Known issue

If a busy validator's line shrinks to a fraction of what it needs for some seconds, its links can take about 8 s to make full use of it again, and its members' envelopes wait that long. If that happens to all lines at once, new transactions
can take over 5 s to commit. Nothing is lost, and nothing needs doing; the test is `new_batches_flow_within_seconds_of_a_busy_line_that_had_shrunk_to_a_sixth`.
