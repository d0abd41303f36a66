# E10: when a busy validator's line has shrunk for some seconds and is whole again, its new batches wait for over 5 s

State: open

**How it showed.** In the links' simulation, while mending [E3](bug-e3-slow-after-loss.md). A validator that sends 1.5 MB/s of batches had a line of 250 kB/s for 6 s. After that, a new batch took 7.5 s to reach its peers.
The simulation has no admission, which would keep the backlog shorter. But `narrow-uplink --small --seed 2898222291`, on busy cores, reported a recovery of 7.8 and 9.2 s, and 14.7 s before E3 was mended;
we have not shown that its cause is the same.

**Cause.** A line that has been full is tried gently, by a sixth of its capacity each second, so that a TCP flow beside the links keeps a share.

**What was tried.** The doubling that mends E3, on a simulated line of 100 kB/s that stays small. It overruns the line in every cycle, and made the median vote wait half a second. So it is
kept to lines on which no validator can work anyway. A fix needs a probe that is short enough to do no harm, such as a train of packets whose spacing the receiver reports.

## Known issue

If a busy validator's line shrinks to a fraction of what it needs for some seconds, its links can take about 8 s to make full use of it again, and its members' envelopes wait that long. If that happens to all lines at once, new transactions
can take over 5 s to commit. Nothing is lost, and nothing needs doing; the test is `new_batches_flow_within_seconds_of_a_busy_line_that_had_shrunk_to_a_sixth`.
