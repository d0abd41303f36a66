# O47: the check from outside blamed a client for a true refusal of a payer that had just been stopped

State: fixed

**How it showed.** In `quotas --clearing --cover`, a validator took a member's payment and died before it had answered. The governor had lowered the payer's quota, so two others refused it with `work_quota`.
The client gave `Unknown`, with that refusal and the lost request. The payment settled after the outage, and the judge said "P5 a client reported a refusal, yet it committed".

**Cause.** The check's own. A refusal of the envelope itself is given as the reason whoever else may have it ([O12](o12-refusal-beside-a-lost-lead.md)), and P5 says that it proves nothing.
The rule never met that case while the timed calls left out the six payers that the governor stops.

**Fix.** The rule spares a refusal only if its code is `work_quota` or `suspended`, the client also reports a failed request, a validator was killed, paused or cut off during the call, and the serial ledger has that payer stopped during the call.

**Test.** The record of that run is clean with the fix. The two plants for this rule have neither code.
