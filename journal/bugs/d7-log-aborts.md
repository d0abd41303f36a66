# D7: a validator aborted when a line of its log could not be written

State: fixed

The log's writer returned the error, the library reported it with `eprintln!`, which panics if stderr fails, and a panic aborts. The writer now drops the line.

Test: `a_validator_whose_log_cannot_be_written_carries_on`, which fails with the mend taken out. Cost: those lines are lost without notice.

**Review.** Only read. Nothing was found.
