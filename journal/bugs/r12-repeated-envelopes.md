# R12: A liar could make a Rust follower that resumed inside a block repeat transactions

State: fixed

**How it showed.** `follow(height, 1)` gave the envelope at index 0 again, if a liar sent the true block whole.

**Cause.** The client checked that no envelope was missing, and kept those that it had not asked for.

**Fix.** It drops the envelopes that end before the index. Python filters by index, and Java and the export begin at index 0.

**Test.** `a_follower_that_resumes_inside_a_block_repeats_nothing`.

**Cost.** None.

**Review.** By reading: `blocks` and `follow` both drop those envelopes, and pages that are asked for ahead begin at index 0.
