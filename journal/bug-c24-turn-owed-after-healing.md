# C24: commits can resume just too late if an honest leader owes a turn from the outage

State: open

**How it showed.** Seed 701082 of `sim`, with four validators and a `last-moment-leader`, commits nothing within 5 s of the healing. It was the only such seed of 1,500.
Nothing was lost and no answer was wrong.

**Cause.** The outage kept an honest leader's QC back until its view had been given up. That looks like a concealed QC, so one validator refused that leader its next turn.
The liar withheld its vote, and the two others waited for their longest timer. Two such waits and the liar's own turn had come before.

**Fix.** None has been tried. Shorter timers after a vote would help, as they would for [C12](bug-c12-slow-epoch-ends.md). The seed passes without the changes for
[C21](bug-c21-hundred-recover-late.md) and [K6](bug-k6-laggard.md), but it then plays differently. Of seeds 800000 to 802499, one takes over 3.5 s with them, and three without.

**Tests.** `sim-701082`, in `.ci/seeds`, is expected to fail.

## Known issue

Rarely, if a liar withholds its votes just after an outage, commits take more than 5 s to resume. Nothing is lost, and there is nothing to do.
`tallyrun-lab sim --seeds 701082` shows it.
