# O42: the check from outside timed calls that a quota rightly refused

State: fixed

**Who found it.** The check itself, in `quotas` with the seed 528401023.

**How it showed.** It demanded a result within 5 s for a member that was over its `work_quota` all that time.

**Cause.** The payers of timed calls were drawn from all members, among them the six whose quotas and suspensions that schedule keeps changing.

**Fix.** In those schedules they are drawn from the others. The number of timed calls is the same.
A second reader agreed, and noted that those six are now not timed there even while they are in good standing.

**Test.** That schedule, which was then clean with the seed 40054610. The draws have changed, so the old seed does not repeat the case.
