# RE9: Where reads are closed, a validator that is just behind refuses a new key for good

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** After a certified `rotate_key`, a read with the new key and that `min_height` got `forbidden` with `retry_after_ms: null` from a validator whose links had been down for under a second. The same request succeeded 3 s later.

**Cause.** A pass was judged by the registry as it stood. Submissions had been taught to wait, and reads had not.

**Fix.** Both share one wait, of at most 1.5 s, for the blocks that are under way and for `min_height`. Below that height the answer is `behind`. An unknown key, and a pass that ends too far ahead, get a time to retry.

**Test.** `a_new_key_is_not_refused_for_good_by_a_validator_that_is_behind`.

**Cost.** A key that is no party's is refused up to 1.5 s later. A client still gives up once every validator has said `forbidden`. The first version of the fix left that out, and a wrong key cost the whole timeout.
