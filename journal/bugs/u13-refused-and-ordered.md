# U13: After a restart, or once it has its vote back, a validator can order an envelope that it has refused

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** A validator took an envelope as it was cut off. After a restart it said `catching_up`, and then ordered it. Without its vote it said `not_a_validator`, and ordered it once the vote was back.

**Cause.** A start had no tickets, and the loss of the vote dropped them, while the lane kept the envelopes.

**Fix.** Such envelopes are *dormant* in the table of tickets, until execution has passed them or they have expired. Where a dormant envelope would be refused, the answer is `unknown`. Emptying the lane with the vote was not chosen: a validator hears of an epoch's end before it has that epoch's last blocks, so its batches may be ordered all the same.

A validator that has lost its disk cannot know what it had sent out, until peers give its batches back.

**Test.** `a_validator_refuses_nothing_that_it_took_before_a_restart` and `a_validator_refuses_nothing_that_it_took_before_it_lost_its_vote`. `a_validator_that_loses_its_vote_calls_nothing_pending` had demanded the refusal, and now demands it for a new envelope.

**Cost.** A start parses the own batches that have not committed.
