# CO31: a liar that withholds its block delays the results of the block before it

State: open

**Who found it.** The simulator's adversary, in seed 592, once the seeds had been drawn anew for protocol 3.

**How it shows.** Among seven validators, the results of an honest leader's block came 2.6Δ after its view, where `docs/internals/liveness.md` allows 2.2Δ. Nothing is lost.

**Cause.** Two liars, next to the honest majority, completed the next view within 10 ms, and kept that view's block from one honest validator. That validator saw the QC of the honest block, and then the liar's QC, before it had
either block. It keeps only the highest QC. So when the honest block came it could not endorse it, and first had to fetch the liar's block, which took a round trip. The liars withheld their own endorsements, so the certificate waited for it.

**Why it is open.** The remedy is to keep the QCs of the last few views until their blocks arrive. That changes how blocks enter the tree, and has not been tried.

**Test.** `sim-withheld-child` in `.ci/seeds`, which is expected to fail.

**What has been tried.** Keeping a QC that arrives early did not mend seed 592 (`experiments/run early-qcs/keep`).
