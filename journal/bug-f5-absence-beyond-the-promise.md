# F5: the simulator's long absences let envelopes expire in a few seeds

State: open

**How it showed.** Of seeds 0 to 999, five fail with `--absence` and two with `--early-absence`, because a member's envelope
expires. CI ran none of them, and the documents said that all pass.

**Cause.** Probably the test's. If liars stop the chain while one more validator is away, more than f are faulty, and the absence
then lasts 120 s, which is longer than an envelope lives. That is what one traced seed showed, and all seven fail between 121 and
129 s. The others were not traced.

**Fix.** None has been tried. The members' check would have to excuse exactly those envelopes that lived through a time without a
quorum.

**Tests.** `sim-928`, in `.ci/seeds`, is expected to fail.

## Known issue

In about five seeds of 1,000, `tallyrun-lab sim --absence` reports an expired envelope. That seems to be a fault of the test,
which keeps a validator away beside f liars for longer than an envelope lives. Test: `sim-928` in `.ci/seeds`.
