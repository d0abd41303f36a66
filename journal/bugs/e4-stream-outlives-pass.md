# E4: a stream of blocks went on after its pass had expired or its key had been replaced

State: fixed

**How it showed.** With `readers = "parties"`, a stream that was opened with a pass of 2 s still showed other members' payments after the pass's key had been replaced.

**Cause.** A pass was checked only when a request began.

**Fix.** `restrict` in `node/src/api/passes.rs` checks it again when the answer is ready, which covers long waits, and for each part of an answer that comes in parts.

**Test.** `a_stream_ends_with_its_pass_or_with_the_key_of_its_pass`, which failed before.

**Cost.** A reader must open its stream again with each new pass, so at least once a day.

**Review.** The test fails without the check of each part. Long waits for an ending, notices, a result, an account and a block were begun with a pass that expired meanwhile, and each got `forbidden`.
By reading: a submission is checked only at its start, so it can still get the result of the very envelope that it carries.
