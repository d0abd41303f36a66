# CO4: a validator that started an epoch behind cost a view

State: fixed

**Who found it.** The tester of the core.

**How it showed.** A view of the others failed while it caught up, 3 runs of 3.

**Cause.** One that is an epoch behind counted as attending, but the beats by which it declines were dropped, being of another epoch.

**Fix.** While its beats decline, nothing that it sends from an earlier epoch counts as attending.

**Test.** `a_leader_that_is_an_epoch_behind_keeps_its_turn_unless_it_is_starting`.
