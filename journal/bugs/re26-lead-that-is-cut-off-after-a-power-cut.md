# RE26: after a power cut, a call whose lead is cut off can take just over 5 s

State: open in part

**Who found it.** The check from outside, in `witness -n 10` with the seed 528400993.

**How it showed.** Seven of ten restarted, while the other three were cut off from them but reachable by clients. The chain was back after 2.7 s, but nine calls had their results only after 5.00 to 5.05 s. The cores were 30% busy.

**Cause,** inferred from the code and those times. A validator that was cut off took the envelopes as their lead. The standbys of the rounds at 0 and 2 s were still starting, and refused.
The second round adds no lead, so the next offer came at 4 s, and met a view that timed out.

**What is mended.** A standby that refuses with `catching_up` or `no_quorum` is replaced a block's time later, and again until the envelope has its standbys. Each replacement is paid for like a round, so an outage brings no storm of holds.
One that refuses for an overload is still not replaced. A second lead in the second round was the other remedy, but it would have been refused by the same validators, and tried only once.

**What is left.** With the seed 492793450, on cores that were 43% busy, two calls still took 5.4 and 5.6 s, where earlier runs had 18 and 3 late ones. The validators themselves took 4.6 to 5.0 s to recover, and a block 1.2 s to be certified.
By those times, a standby that is found in time still waits for a block that leaves the envelope out. A second lead would not, if it were sought again until one takes it. That has not been tried.

**Tests.** The client's transcript `refusals.txt` has what is mended. The rest shows only in `witness -n 10` of the check from outside, which CI does not run.
