# RE26: after a power cut, a call whose lead is cut off can take just over 5 s

State: fixed

**Who found it.** The check from outside, in `witness -n 10` with the seed 528400993.

**How it showed.** Seven of ten restarted, while the other three were cut off from them but reachable by clients. The chain was back after 2.7 s, but nine calls had their results only after 5.00 to 5.05 s. The cores were 30% busy.

**Cause,** inferred from the code and those times. A validator that was cut off took the envelopes as their lead. The standbys of the rounds at 0 and 2 s were still starting, and refused.
The second round adds no lead, so the next offer came at 4 s, and met a view that timed out.

**The first remedy** replaced a standby that refused with `catching_up` or `no_quorum`. With the seed 492793450 two calls still took 5.4 and 5.6 s, since a standby that is found in time still waits for a block that leaves the envelope out.

**Fix.** If a standby of an envelope was down, was starting or saw no chain, the envelope seeks a second lead from its round at 2 s on, every 100 ms and until one takes it. That round is paid for, so an outage brings no storm of copies. The first remedy is gone.

**Tests.** The client's transcript `refusals.txt` has the rule. `witness -n 10` of the check from outside, with that seed, was clean in two runs on busy cores. CI does not run it.
