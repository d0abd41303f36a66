# O42: the check from outside timed calls that a quota rightly refused

State: fixed

**Who found it.** The check itself, in `quotas` with the seed 528401023.

**How it showed.** It demanded a result within 5 s for a member that was over its `work_quota` all that time.

**Cause.** The payers of timed calls were drawn from all members, among them the six whose quotas and suspensions that schedule keeps changing.

**Fix.** A late call is excused only if the serial ledger has its payer suspended, or out of work, at a height within its first 5 s. At first those six were not timed at all, which excused too much.

**Test.** That schedule, and a planted fault in `suspensions` that leaves the six without results.
