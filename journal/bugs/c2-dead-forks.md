# C2: one liar could fill every disk with the batches of blocks that never commit

State: fixed

**How it showed.** In each of its turns a liar also sent a valid block that skipped the view before, with 500 KB of junk. An
honest data folder grew by 67 GB a day, and no credit was spent.

**Cause.** A validator logged the batches of every block of the present view or a later one as soon as it had them.

**Fix.** It logs them when it proposes the block, votes for it or sees its QC, and commits no block before that. A liar could
still show a few voters a second block, so a leader whose block commits while we hold its rival on the same parent is now a
suspect. That costs a voter one block of junk in ten minutes at most.

**Tests.** The three of `crates/consensus/tests/transcripts/junk.rs`. Two failed before the fix; the third guards the logging of a
block that we did not vote for.

**Cost.** The batches of an early block are written, and their signatures checked, from the vote on and no longer from their
arrival.

**What failed.** Skipping only the blocks that rule 2 rules out would leave those whose parent, an accomplice's block, never gets
a QC.

**Review.** Votes, endorsements and commits were read for a way ahead of the logging, and the new suspicion for a way to an honest leader. None was found. With real validators and the liar of the first report, a data folder grew by 452 KB in 20 s, and by 436 KB without its forks.
