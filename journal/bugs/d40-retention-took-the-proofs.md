# D40: retention dropped the results that prove a recent envelope's fate

State: fixed

**How it showed.** `large-join` on five starved cores (seed 2046244972) reported ten violations of P5, which is as many as the lab lists: envelopes were accepted, were not in the chain, and got no proof.
1,356,403 of its 15 million transactions ended unanswered.

**Cause.** The five cores carried 83,000 of the 100,000 transactions a second. So the members' queues grew, which explains the waits of 30 s, and envelopes expired. That is what overload should do, and the
validators' own stages took under 3 s. But the scenario's retention budget holds one minute of its load. After 97 s three validators dropped the first 20 s of the chain, with their results. A validator states an expiry only if it
has searched the envelope's whole window of two minutes, so no quorum could do that for envelopes that expired in the next 45 s. Their members could never safely sign them again.

The manual only told operators to leave room for some minutes of traffic. A budget for an hour of 40,000 trades a second holds about two minutes of a burst, which is just when envelopes expire.

**Fix.** Retention leaves the results of two horizons, whatever the budget: an envelope's window, and as long again to ask in. Blocks go as before, and give up the room that those results take.
`history.min_results_ms` changes that time. A nearly full disk still drops them, since a chain that stands still would never age them ([D5](d5-retention-deadlock.md)).

**Tests.** `retention_leaves_what_proves_the_fate_of_an_envelope_that_has_just_expired`, which failed without the fix, and `retention_spares_the_results_since_a_time`. The tests of validators
that lack recent results now set `min_results_ms = 0`, so they meet the same gaps as before.

**Cost.** A budget below four minutes of results is exceeded. They take 1.9 GB at 200,000 matched transactions a second.

**A wrong guess.** We first suspected [the windows by time](../windows.md), which were new.
