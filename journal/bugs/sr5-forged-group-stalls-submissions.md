# SR5: One forged group stops a validator's submissions for seconds

State: open

**Who found it.** The tester of overload. No fix has been tried; what follows is that report.

- **Class:** security, new with groups.
- **Promise:** no client can stall a validator (SECURITY.md). Others wait at most for an address's burst of 100 ms (`clients/address.rs:40`). Results take under 2 s (B6).
- **Trigger:** one group of 256 forged envelopes with 128 signatures each, 3.3 MB. It takes no key where reads are open, and any pass where they are closed. One address can repeat it every 14 s.
- **Seen:** `sr5-forged-group-stalls-submissions.py`, 6 of 6 requests in two runs: another address's payment took 1.6 to 2.0 s in place of 10 ms. With one API thread `/v1/health` hung as long. With four, payments still did.
- **Control:** the same forgeries in single requests: 49 ms at worst.
- **Cause:** `node/src/api/ingress.rs:160` charges in advance, but a debt stops only the next step, and a whole group is one step. `:183` bounds a batch by envelopes and not by signatures, and `:204` then checks 32,768 signatures at four levels in the ingress's only task.
- **Fix:** bound a batch by its signatures, and let `admit_all` hand over a group in pieces, waiting for the address's debt between them.

**Test.** [`sr5_forged_group_stalls_submissions.py`](../../tests/known-bugs/sr5_forged_group_stalls_submissions.py), which is expected to fail.
