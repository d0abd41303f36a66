# OP23: a true correction of all clocks stops payments for as long as it is large

State: open

**Who found it.** It is the cost of the fix of [U3](u3-glitch-moves-block-time.md), and was stated only as an exception to P4. [OP12](op12-slow-boot-stops-payments.md) and its test cover only clocks that were slow at a boot.

**How it shows.** Four running validators have clocks that are nine minutes slow, and all are put right in one step. Blocks go on with the old time, and all refuse a payment that is dated by the right one with `clock`.
That lasts 3 s and as much as the step exceeds 30 s, up to ten minutes. Nothing is lost.

**Cause.** To each validator a true correction looks just like a glitch of the common time source. To believe a glitch would settle obligations early, which cannot be taken back.

| Option, on paper | Why not |
|---|---|
| Believe any jump after 3 s | That is U3: a glitch of 6 s moved block time by nine minutes |
| Believe it once f+1 others have jumped too | One bad source moves all at once |
| Believe it once members' envelopes bear the new time | Any member could then vouch for a glitch, and members may share the source |
| Take envelopes that are dated by the new time | The horizon of an expiry is a rule of the ledger, and goes by block time |
| Let an operator vouch for the jump | It could end the wait, but not within 5 s, and is a new command |

**Why it stays.** No rule that goes by the clocks alone keeps both promises, and a wait of minutes is the lesser harm. Steps of under 30 s are each believed after 3 s, and operators can [end the wait](../../docs/operate/operating.md#a-wrong-clock) by a restart.
The rule is each validator's own, so another needs no new protocol.

**Test.** [`op23_correction_of_all_clocks.py`](../../tests/known-bugs/op23_correction_of_all_clocks.py) is expected to fail. With a step of 20 s it passes.
