# RE22: after a pause, a validator is healthy for a moment while far behind

State: open

**Who found it.** The tester of the clients' record.

**How it shows.** After a pause of 15 s, health was good for some 50 ms, 140 to 174 blocks behind.

**Cause.** By reading: health goes by when the validator last committed, and it first commits the old blocks that waited for it.

**Why it is open.** No fix has been built. To go by the block's date would fail health under a wrong clock with the wrong reason.

**Test.** [`re22_healthy_after_a_pause.py`](../../tests/known-bugs/re22_healthy_after_a_pause.py), which is expected to fail.
