# L17: after an outage the settler rested for as long again

**How it showed.** In `deltas --clearing` of the check from outside, with seed 277880311, eight funded trades stayed due for up to 15 s after commits had resumed. The machine was saturated, and we first blamed that.

**Cause.** After a pass that settled nothing, the settler rested for as long as that pass had taken, so that a million fails would not keep a core busy. But the time included waiting for the network. The record shows it:
a settler started at 93.7 s, during the outage, and its envelope was proven expired at about 108 s. It signed the next at 122.4 s. The second settler, which had started a second earlier, woke at 122.2 s.
The pause between two readings of the lists had the same fault, times ten.

**Fix.** Both pauses go by the number of obligations, and read no clock. The settler also no longer waits for an envelope: it sees results and expiries in the chain that it follows, and one that is lost holds up other obligations for 3 s at most.

**Test.** `test_a_settler_whose_envelope_came_to_nothing_in_an_outage_goes_on_at_once` in `tests/test_clearing_day.py` pauses all validators for 15 s while two settlers race. Before the fix, the loser took 10.2 s for the next trade, where 5 are allowed.

**Cost.** On a much slower processor, the settler now spends a larger share of its time on hopeless fails.
