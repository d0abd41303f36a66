# D17: a liar can leave the QCs out of the history that a validator fills in

State: fixed

**How it showed.** No hash covers a block's QC, and a page of history may come without any. A peer that replays is sent up to 384 blocks at a time, and needed a QC on the last.

**Fix.** The replay no longer needs them. Since [C20](c20-pages-without-qcs.md) it follows pages without a QC up to the next one, or to the highest that it knows, and that
vouches for them by hash. This covers committed blocks as well, which nobody had tried: the old test looked only at what the filling accepts. No more code was needed.

**Tests.** `a_liar_cannot_leave_out_the_qcs_that_a_replay_needs` is now in `crates/node/tests/cluster`, and runs the replay. One of four misses 2,000 blocks, and all its peers lack
the QCs, in four patterns. With C20's trails taken out it never catches up. The old test of that name is gone, since such pages are still accepted, and rightly.

**Cost.** Those pages are fetched twice. On the simulated clock the replay took at most 23.2 s, where it takes 21.5 s with all QCs.

**What we did not do.** Demanding a QC for each height would refuse honest peers: one that caught up holds a QC only for the last block of each answer, and none in an epoch that had ended.

**Review.** In 25 random runs of four validators, with cuts and up to 20% loss, all stored QCs were deleted eight times over. All four caught up with the same chain each time.

A second review ran 64 replays of 130 to 900 blocks, with lengths at the edges of pages, and with a peer dead or withholding its pages. Each took at most 3.7 s. It judged the new test stricter than the old:
that one only counted the heights that the filling accepts, and this one needs the replay to end, with the same chain and in bounded time.
