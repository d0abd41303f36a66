# K24: a client takes severe overload for a stalled chain, and prolongs it

State: fixed

**How it showed.** A review of [K23](k23-result-behind-a-backlog.md)'s fix found it, on a simulated clock. A client had 60 expired envelopes, and sixteen validators that shared a processor answered nothing for 7 s.
A new envelope that was sent half a second after that had no result within 2 s. Without K23's fix it had.
In Python, with 100 expired envelopes and four validators, answers that took 5 s led to 815 requests, and answers that took 3 s to 447. All 100 got their verdicts.

**Cause.** A round that ends with f statements at most is taken for a stall, also if the validators are only slow. Ten inquiries each second then ask all validators, however slowly those answer.
Each inquiry does so once, so it ends after 100 ms for each envelope of the backlog. The test charges as much for these questions as for a signed statement, which is more than they cost.

**Attempts.** None, but for taking K23's fix out, which lets one liar keep a result back for minutes. That is worse. Validators on a stalled chain answer these questions at once, and busy ones do not, so the next might wait for the answers to the last.

**The last fix.** [Inquiries in groups](../groups.md#expired-envelopes) have replaced the turns, the glance and the canvass. `an_overload_that_passes_for_a_stalled_chain_is_not_prolonged`, which was expected to fail, passes.
