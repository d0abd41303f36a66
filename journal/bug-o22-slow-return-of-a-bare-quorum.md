# O22: a bare quorum took over 5 s to commit again after power cuts

State: open

**How it showed.** In [the check from outside](outside-check.md) on f46814a, with the seed 926303556, nothing new committed for
8.1 s in `witness -n 10`, and for 6.2 s in `epoch_witness --closed`. In `mixed`, one read had no answer. Nothing was lost, and no
answer was wrong.

**Cause.** Not established. All three fell into the same ten seconds, in which the cores of four separate runs were 97 to 100%
busy. So it may be [C21](bug-c21-hundred-recover-late.md). In the first, honest peers were also held back for up to 1.8 s for
being over their share of time.

**Fix.** None has been tried.

**Tests.** It has none of its own. C21's expected failure shows the cause that we suspect.

## Known issue

If only a bare quorum is up after power cuts, and its cores are full, commits have taken 6 to 8 s to resume. They do so by
themselves. The cause is not established, and it has no test but that of C21.
