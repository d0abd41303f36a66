# RC3: after an outage a client's window doubled only once a second

State: fixed

**Who found it.** The tester of recovery, by tracing [K17](k17-bad-lines.md).

**How it showed.** After `loss-50-half`, a home led 5, 8, 16, 32 and 63 envelopes, a second apart, without a refusal.

**Cause.** The window's step was the duration of the request that had closed it. A broken request, or a hold that is refused late, has lasted as long as the trouble.

**Fix.** Only a lead's refusal is timed. Otherwise the step is the measured round trip. [The options and their numbers](../recovery-from-bad-lines.md).

**Tests.** Two cases in the transcript `window.txt`, which both fail without the fix, and the scenario `loss-50-half`.
