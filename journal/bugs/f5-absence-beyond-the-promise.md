# F5: the simulator's long absences let envelopes expire in a few seeds

State: fixed

**How it showed.** Of seeds 0 to 999, five fail with `--absence` and two with `--early-absence`, because a member's envelope
expires. CI ran none of them, and the documents said that all pass.

**Cause.** The test's. All seven have f liars, so with the absent validator more than f are faulty, for up to 120 s, which is as long as an envelope lives. In each, the envelope was open when the absence began, or was sent within it.
In five the chain stands still or nearly so. In 903 it goes on, but the liar signs false roots, and no quorum is left to certify. In 482 a caught liar and the absent one count as more than f who lack every batch, so blocks order none.

**Fix.** An envelope must still end within 120 s, but the time of an absence beside f liars no longer counts. Nothing else is excused: not an absence beside fewer liars, nor the crashes while the absent one catches up.
Every such envelope must still get its result.

**Tests.** All seven seeds are in `.ci/seeds`, and failed before. `an_envelope_is_excused_exactly_the_time_in_which_nothing_was_promised` shows that the check still fails after that time.

**Cost.** None: only the check has changed.

**Review.** The check is as strict as before wherever something is promised. Members never run with `--epochs`, so the first committee's f is the right one, and the absent machine is always a validator.
The oldest open envelope has used the most promised time, so it is enough to look at that one. The client's own expiry is off, but the check always failed before that was reached. The excuse is wider than
the cause in one way: it also holds while the f liars happen to let the chain go on.
