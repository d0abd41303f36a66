# RE9: Where reads are closed, a validator that is just behind refuses a new key for good

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** wrong answer (minor). **Promise:** old 63 and wire.md#http: "If `retry_after_ms` is `null`, the same request will not succeed at that validator". Old 20 and 21: below `min_height` it waits, or says `behind`.
- **Seen:** after a certified `rotate_key`, a read with the new key and that `min_height` gets `forbidden`, `retry_after_ms: null`, from a healthy validator whose links were down for under a second. The same request succeeds 3 s later. **Control:** links up. By reading, a newly admitted party fares alike, and an SDK never asks that validator again in that call, which for `ending` or `notices` can be hours.
- **Cause:** `node/src/api/passes.rs`, `holder_of`, goes by the registry as it is, with `refuse`. Submissions wait 1.5 s and get a time to retry (`screen`). **Fix:** the same here.

**Test.** [`re9_forbidden_for_good.py`](../../tests/known-bugs/re9_forbidden_for_good.py), which is expected to fail.
