# C12: commits can take more than 5 s to resume around the end of an epoch

State: open, in part

**How it showed.** Among five validators with mute leaders, 9 seeds of 3,000 of `sim --epochs` miss the 5 s. So do seeds 2175 and 2492 of `sim --epochs --growth`.

**Cause.** Mostly, an honest validator sits out two views under rule 6, or four if it started while the epoch was closing, and the
quorum needs it. The others then wait out their longest timers.

**Fix.** A view that can no longer succeed [is now left at once](c21-hundred-recover-late.md), which takes those 9 seeds of 3,000 to 3.
It cannot help while a liar is heard but withholds its vote. Two more rules do, and neither touches a rule of safety.

1. [The leader knows first](../../crates/consensus/README.md#1-while-messages-are-timely-an-honest-leaders-turn-cannot-be-made-to-fail) that no more votes will come, since every honest voter either votes or asks it for batches.
   It now gives up after 2.5Δ, where all waited 7.5Δ, and its voters follow.
2. Nobody proposes early on a view that follows a failed one and has a timeout already. To replace that block took the next leader 2Δ.

All 3,000 seeds with mute leaders now pass, the slowest in 4,800 ms, and so do 2175 and 2492. Of the seeds 0 to 19,999 of `sim --epochs`, one fails, where ten did at 732dbe8.

Two trials on 732dbe8 took 24 failures of 6,000 to 5: a timer of 4.5Δ from each voter's own vote, and a wider exception in rule 10. The first rule above replaces the former. The latter changes a rule of safety, and has no proof.

**What is left.** Liars that lead several views in a row, each as slowly as the timers allow. That is [C25](c25-slow-leaders-in-a-row.md), but it needs no outage here, because the closing block and the next
epoch's first must both commit. With ten validators and f `last-moment-leader`s, 4 of the seeds 0 to 420 fail, before these rules and after.
The one seed of 20,000 is 6408, and is of [K6](k6-laggard.md)'s kind. The chain commits in time, but one validator is six epochs behind, takes two round trips for each, and so is late with its own lane (`sim-6408`).

**Tests.** `sim-mute-leaders` in `.ci/seeds`, and the transcripts `a_leader_gives_up_once_every_honest_voter_would_have_voted_or_asked_for_batches`,
`a_leader_waits_a_round_trip_for_the_vote_of_one_who_has_asked_for_batches`, `a_leader_does_not_give_up_early_while_votes_keep_coming`, `voters_follow_a_leader_that_gives_up_on_its_own_block` and
`no_early_block_is_made_after_a_failed_view_once_somebody_has_left_this_one_too`. All failed before. The adversary's seeds 0 to 999 make no honest turn fail. `sim-slow-epochs` is expected to fail.

**Cost.** While messages take longer than Δ, a leader may give up a view that a late vote would have saved. After a failed view, one liar's timeout makes the next block a message delay later.

**Review.** The two rules only make a validator time out or propose later, and no file of the safety rules or of the model has changed. The model checker's tests pass. The argument had one gap, which is [C26](c26-request-put-off.md).
It also needs the protocol's five further assumptions, and where one fails, a late voter now has 2.5Δ where it had 5.5Δ. With C26 mended, the adversary's seeds 9000 to 9599 failed no honest turn and benched nobody.
Of the seeds 900000 to 900999 of `sim --epochs`, one takes over 3.5 s, and three did at 87363c8.

The timers still grow on a slow network. We ran `forecast` for 30 s among ten validators, with Δ set to 20, 50 and 100 ms across continents, which is far too short. Blocks committed in all ten cases, before the rules and after.
At 50 ms, five seeds with mute leaders or concealers gave 0.6 to 4.4 blocks a second on either side. At 20 ms those liars cause gaps of 15 to 20 s on either side, and with the rules some envelopes
had no result by the end of that one run. Slow disks were not tried apart from slow messages.

## Known issue

If liars lead several views around the end of an epoch, and make each last as long as they may, commits can pause for more than 5 s. They resume
by themselves. Test: `sim-slow-epochs` in `.ci/seeds`.
