# SR6: In an overload of `settle`s, a light party is refused first

State: open

**Who found it.** The tester of overload. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** P5: new work is taken "from the lightest parties first".
- **Trigger:** a venue sends `settle`s of 1,000 legs until execution is short. A member sends envelopes of 1,000 payments, a 300th of that work.
- **Seen:** `sr6-settles-count-as-light.py`, 3 of 3: the member was told that it "has its share" for 37 of 90, 38 of 93 and 45 of 90 envelopes, while over 1,500 `settle`s were taken. With 100 payments it was 12 of 92.
- **Control:** the same overload in `book`s: 3 of 80.
- **Cause:** execution's window is shared by transactions (`node/src/admission/room.rs:151`), and `api/ingress.rs:266` counts a `settle` of 1,000 legs as one. So do the counts in `admission/lag.rs`.
- **Fix:** count legs, as `clearing::weight` does, or the time of `Content::time`. Motions and `replace_credentials` also count as one payment.

**Test.** [`sr6_settles_count_as_light.py`](../../tests/known-bugs/sr6_settles_count_as_light.py), which is expected to fail.
