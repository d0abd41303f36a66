# D11: a stretch that retention failed to remove could abort the validator later

State: fixed

The stretch was forgotten before its folder was renamed. If that failed, the filler later opened the same folder as a new stretch, and an assertion aborted.

It is now forgotten only once the folder has gone, and a new stretch always gets a folder of an unused name.

Test: `a_stretch_that_retention_fails_to_remove_is_still_counted_and_removed_later`, which failed on the old code. Cost: none.

**Review.** Only read. Nothing was found.
