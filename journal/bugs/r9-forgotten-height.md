# R9: A command that was interrupted forgot the height that it had verified

State: fixed

**How it showed.** `instruct --wait` printed a result at height 23 and was interrupted. `account` then showed height 9, from a validator that was cut off.

**Cause.** The height was saved in a destructor, which no signal runs, and a failure to save was ignored.

**Fix.** The verifier gives its memory to a keeper before it hands out any answer, also to a task that finds the height already learnt by another.
The command line's keeper saves what is new. If it cannot, the command ends with status 6, as if it were killed. That includes a command whose epochs
contradict what another has saved meanwhile, which used to print its own.

**Tests.** `test_a_command_has_remembered_a_height_before_it_prints_it`, `test_a_command_prints_nothing_that_it_cannot_remember` and
`a_height_is_given_to_the_keeper_before_the_caller_sees_it`.

**Cost.** The file is rewritten and synced for each new height, which for the export is each page. A user who has no folder to write to must set `XDG_STATE_HOME`.

**Review.** By reading: every way in which the verifier learns something ends in the keeper before an answer is returned.

**The first reproduction** no longer fits the formats. A copy with a dated trade id and the memory's new file was run at aca8d14,
and the bug did not show.
