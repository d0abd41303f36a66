# R61: A Java outbox that had been closed still handed out results, and remembered nothing of them

State: fixed

**How it showed.** A review of [R59](r59-outbox-forgets-heights.md) got a certified result from an outbox after closing it. Neither that height nor an end of an epoch that came with it would have been in the folder at the next start.

**Cause.** Closing releases the file of the client's memory, and saving to a released file counted as success.

**Fix.** A call that ends after the outbox was closed fails with an `IllegalStateException`. As after any failure, the same name finds the result later.

**Test.** `anOutboxThatWasClosedHandsOutNoResultThatItCouldNotRemember`, which failed before.

**Cost.** A program must wait for its calls before it closes the outbox.

**Review.** Forty calls were each overtaken by a `close` after 0 to 190 ms, and repeated at once through a link to the folder. Fourteen failed, all with the promised exception,
and exactly forty payments were made. The test passed 20 times, four at once on two cores.
