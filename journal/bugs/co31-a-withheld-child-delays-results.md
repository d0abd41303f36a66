# CO31: a liar that withholds its block delays the results of the block before it

State: open

**Who found it.** The simulator's adversary, in seed 592, once the seeds had been drawn anew for protocol 3.

**How it shows.** Among seven validators, the results of an honest leader's block came 2.6Δ after its view, where `docs/internals/liveness.md` allows 2.2Δ. Nothing is lost.

**Cause.** Two liars, next to three honest validators, completed the honest leader's view and then one of their own within 120 ms. The two far validators got the honest block, but not the liar's, and never formed the honest block's QC. One of them
saw the later QC before it had voted, so the other had only four votes of the five. Only the liar's block then showed them that its parent has a QC, and to fetch it took a round trip. The liars withheld their own endorsements, so the certificate waited for those two.

**Why it is open.** Those who have a QC would have to send it to everybody, which doubles the messages of a view. Or f+1 endorsements could stand for the QC that they imply, which changes a rule of safety.

**Test.** `sim-withheld-child` in `.ci/seeds`, which is expected to fail.

**What has been tried.** Keeping a QC that arrives early did not mend seed 592 (`experiments/run early-qcs/keep`), since in that seed the QC never arrives.
