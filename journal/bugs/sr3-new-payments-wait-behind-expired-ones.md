# SR3: After an outage, a client's new payments wait behind its expired ones

State: open

**Who found it.** The tester of overload. No fix has been tried; what follows is that report.

- **Class:** other broken promise (time).
- **Promise:** B4 and P4: new transactions commit within 5 s of healing. K21, "the inquiries about expired envelopes crowd out new ones", is marked as fixed.
- **Trigger:** an ordinary fault. Two of four validators pause for 35 s, while one SDK client is given 60,000 payments with a life of 10 s. Limits are the defaults of any address but loopback.
- **Seen:** `sr3-new-payments-wait-behind-expired-ones.py`, 2 of 2: 15.4 and 18.0 s after the healing, on cores that were 16 and 20% idle. The first new payment settled just when the backlog fell below 16,384. A second client in the same process needed 0.3 s. With a tenth of the allowance of time, a burst of 25 s did the same without any fault, 3 of 3: for up to a minute after it no new payment got through, on half idle cores, while plain requests from that address settled in 0.1 s.
- **Control:** the same outage with 3,000 envelopes: 0.2 s.
- **Cause:** `client/src/submit.rs:177` takes one of `MAX_DELIVERIES` turns (`client.rs:32`) and keeps it until the verdict, although nothing is sent after the expiry (`policy/delivery.rs:160`). Expired envelopes that wait for a turn get it before new ones. A new one can thus expire unsent, and join the backlog.
- **Fix:** give the turn back, or stop waiting for it, once the envelope has expired and has no request open. All three SDKs share this.

**Test.** [`sr3_new_payments_wait_behind_expired_ones.py`](../../tests/known-bugs/sr3_new_payments_wait_behind_expired_ones.py), which is expected to fail.
