# RE26: after a power cut, a call whose lead is cut off can take just over 5 s

State: open

**Who found it.** The check from outside, in `witness -n 10` with the seed 528400993.

**How it showed.** Seven of ten restarted, while the other three were cut off from them but reachable by clients. The chain was back after 2.7 s, but nine calls had their results only after 5.00 to 5.05 s. The cores were 30% busy.

**Cause,** inferred from the code and those times. A validator that was cut off took the envelopes as their lead. The standbys of the rounds at 0 and 2 s were still starting, and refused.
The second round adds no lead, so the next offer came at 4 s, and met a view that timed out.

**Why it is open.** No fix has been tried. A standby that refuses could be replaced before the next round.

**Test.** None. It has shown once, by 50 ms.
