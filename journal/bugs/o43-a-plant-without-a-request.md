# O43: one of the check's planted faults could change nothing

State: fixed

**Who found it.** The check's test of its judge, in `epochs --closed` with the seed 528400965.

**How it showed.** The judge missed the plant "P5 refused", so that control was inconclusive.

**Cause.** The plant turns an envelope's submissions into refusals, and had picked one that only the SDK had sent, of which none are recorded.

**Fix.** It picks among recorded submissions.

**Test.** That control, which then caught all 43 with the seed 40054552.
