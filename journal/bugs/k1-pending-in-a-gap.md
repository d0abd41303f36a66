# K1: a validator with a gap in its history called a settled envelope pending

State: fixed

**How it showed.** A validator came back by a snapshot, and was sent an envelope that had settled before it. It took a copy, which execution dropped as a repeat, and said `pending` until the expiry.

**Cause.** The search skips a gap, and a pending mark ended only with a result or the expiry.

**Fix.** If the results that a validator holds do not cover an envelope's window, it asks the state, which knows every id within the horizon. For a repeat it takes no copy, and answers `unknown`.
If execution does not answer within 1.5 s it refuses, since [E12](e12-slow-state-in-a-gap.md).

**Tests.** `an_envelope_that_committed_in_a_gap_is_not_called_pending`, which failed before. `a_validator_that_has_pruned_an_envelope_does_not_apply_it_again` relied on such a copy being admitted. It
now requires that it is not, and puts one straight into the lane, so execution must still drop it. `a_validator_that_lacks_the_history_of_an_envelope_does_not_refuse_it_for_good` now
requires `unknown` where it allowed a refusal with a time to retry.

**Cost.** For two minutes after a snapshot from peers, or always if it keeps less history than that, each submission to the validator waits for a turn of the execution thread.

**Review.** A slow execution brought the bug back, which is [E12](e12-slow-state-in-a-gap.md). The two changed tests are as strict as before.
