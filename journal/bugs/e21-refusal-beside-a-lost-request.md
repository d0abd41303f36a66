# E21: a client reported a refusal of an envelope that a validator had taken

State: fixed

**How it showed.** The check from outside, with `standbys --churn --closed` and the seed 33863050, flagged that `tallyrun sign` gave a refusal as the reason for an unknown fate, and that the envelope committed.
The verdict was right, but its reason misled.

**Cause.** This is by reading, since the record lacks the refusal's code. Two validators were paused, so block time stood still, and all were answering `expiry_too_far` for envelopes that lived nearly as long as the horizon.
The client withholds a refusal for want of room if any request was lost. But it took this code for one that concerns the envelope alone, and reported it whatever had become of the other requests.

**Fix.** `expiry_too_far` is withheld in the same way, if the validators say to try again. Refusals that only a change of the ledger lifts, such as `unknown_signer`, are still reported while a validator is down,
since a member must hear of those.

**Tests.** The client's transcript `refusals.txt`. The run from outside was not repeated.

**Cost.** If a request was lost, a member whose clock is far ahead sees that reason at most as the last failure.
