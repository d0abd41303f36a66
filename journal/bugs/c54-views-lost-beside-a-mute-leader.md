# C54: beside a mute leader, a restart at the end of an epoch can take over 5 s

State: fixed

**How it showed.** `sim --seeds 0..3000 --epochs --liars mute-leader --validators 5` passed, but every build with a small change in its timing failed one to three of those seeds.
With [C52](c52-start-on-a-fast-network.md) mended they were 675 and 2682.

**Cause.** The traces of the slowest seeds show two.

1. An honest validator and the liar both sit out two views of the old epoch and two of the new one, by rules 6 and 10. No QC can form. But the liar keeps its timeouts to itself, so the others waited
   until the leader gave up, 0.8 s in each of four views.
2. Among five validators the liar is due again before the bench takes effect, as a leader that was already fixed or as a deputy. Each turn costs 0.75 s.

**Fix.** Those whose beats say that they sit a view out count among the voters that it lacks. And one that has missed a turn is passed over in the views that were fixed before.
That left seed 375 at the edge, in which the liar led one view as a deputy and the next as itself. So the next leader is no longer drawn as a deputy.

| Of the 3,000 seeds | Over 5 s | Over 3.7 s | The worst |
|---|---|---|---|
| Before | 2 | 9 | over 5,000 ms |
| With the first two changes | 0, and 1 in two nearby builds | 6 | 4,540 ms |
| With all three | 0 | | 4,560 ms |

**What is left.** A start counts among the f, so a start beside f liars is one fault too many. A liar that neither votes nor declines can still make those views last until their leaders give up.
And nobody is benched for the third failed view in a row, for an epoch's first views, or for those after its closing block. A mute leader that falls there gets another turn.
That can still take over 5 s. With [a patch](../../experiments/deputies/quiet-lanes.patch) that only fetches batches sooner, the liar of seed 1746 led four views out of six before the epoch changed.
That was one seed of 7,000. It is now [U24](u24-restart-beside-a-mute-leader.md).

**Tests.** `a_view_that_more_than_f_sit_out_is_left_without_waiting_for_all_their_timeouts`, `the_leader_of_the_next_view_is_not_the_first_deputy_in_this_one` and
`one_that_has_just_missed_a_turn_leads_none_of_the_views_that_were_fixed_before`.

**Cost.** None while nobody starts or misses a turn.
