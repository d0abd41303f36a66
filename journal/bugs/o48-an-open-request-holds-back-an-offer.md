# O48: after a stall, a client waits 5 s for a mute primary before it offers its envelope again

State: open

**Who found it.** [The check from outside](../outside-check.md), in `lost_qc --churn` with the seed 915172400.

**How it showed.** One call took 5.2 s, on cores that were 39% busy. A schedule that stalls the chain and then keeps one validator from being heard gave 5.9 and 5.4 s. With a longer horizon it gave 4.2 and 3.6 s. Nothing was lost, and no answer was wrong.

**Cause.** After a stall, block time is stale. If the stall and an envelope's lifetime together exceed the horizon, validators refuse it with `expiry_too_far`, which time will lift. In
[`Delivery::is_turned_down`](../../crates/client/src/policy/delivery.rs) such a refusal counts as firm unless the envelope may have been taken, and that is noted only when a request ends. So if f+1 refuse while the request to a mute primary is still open,
nothing is offered again until that request returns, after 5 s. The check had a stall of 3 s, a lifetime of 9 s and a horizon of 12 s. With the default lifetime of 60 s and horizon of 120 s, it takes a stall of a minute.

**What might mend it.** An open request could count as one that may have been taken. That has not been tried.

**Test.** `an_open_request_to_a_mute_primary_does_not_hold_back_an_offer`, among the client's transcripts, is expected to fail.
