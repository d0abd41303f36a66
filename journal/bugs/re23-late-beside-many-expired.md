# RE23: beside 30,000 expired envelopes, a client's new payments commit late

State: open

**Who found it.** The reproduction of RE3, when it was run again after [its fix](sr3-new-payments-wait-behind-expired-ones.md).

**How it shows.** A Python client sends 600 payments a second, with a life of 10 s, through an outage of 60 s. The chain is back within half a second, but that member's first block comes after 6.4 s.
That showed in 3 of 3 runs, with the client and four validators on four Xeon cores of their own, which were 86% busy in the run that was looked at. It is the same without the fixes of RC1 to RC5.

**Cause.** Not traced. Meanwhile the client collects about 4,000 proofs of expiry a second, so those may crowd the submissions out. But the time hardly changed beside a compiler, which points to a timer or a window.

**Test.** None yet. One that goes by the clock would pass or fail by the machine.
