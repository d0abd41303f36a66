# K17: on bad or narrow lines, envelopes expire and recovery is slow

State: open, in part

This page is the early history of seven faults. K17c and K17d are fixed, as [RC2](rc2-vain-tests-cut-the-rate.md) and [RC5](rc5-reordering-passes-for-a-full-line.md). Open are [K17a](k17a-overload-feeds-itself.md),
[K17b](k17b-member-line-too-small.md), [K17e](k17e-narrow-lines-pause-commits.md), [K17f](k17f-matched-overload.md) and [K17g](k17g-cold-start-refuses.md).

**How it showed.** At 732dbe8, `bad-day` with the seed 173599674 let 22,601 transactions expire, and `narrow-uplink` with
2497447410 had a gap of 4.7 s and let 23 expire. The simulator's seeds 5, 9748 and 15540 missed the 5 s, and so does a restart
with 25 million accounts, which takes 6.9 s to load them.

**Cause.** In part [E10](e10-line-that-grows-again.md): the links are slow to use a line that has grown again. The rest is not
known.

**Fix.** Only for the place in line, which is described below. Before that, both scenarios were run once at 88f05d6, on 16 cores each, and both still fail. `bad-day` certified
everything, but its p99 in a calm was 5,344 ms against a limit of 2,000. `narrow-uplink` had a gap of 3,828 ms against 3,000, and
a p99 of 2,448 ms afterwards against 2,000. **It let 11,743 of 2.6 million transactions expire, which is worse than before.** The
lab's members now go on sending an envelope unless everybody that they reached has refused it, so some that counted as refused may
now count as expired. The three seeds pass, but a seed plays differently once the code has changed.
Seeds 0 to 7,999 of `sim` pass too.

**Where the expiries come from.** We traced them in a smaller `narrow-uplink`, with 10,000 transactions a second on lines of 2 Mbit/s. That proved harsher, and nothing committed while it lasted.
Of 9,342 envelopes that expired, 4,441 had never been called pending. Their connections had broken on the full line, so their fate was unknown, and the member submitted them again and again. At 732dbe8 it
would have given them up as refused. Each call began at the back of the client's line, and its patience could end before it reached the front. This was not traced at the full size.
A line in the order of expiries would mend it, but would put envelopes with long lives behind all others, so it is not in.

In Rust and Python a client now remembers the place of each envelope that has no result, until that expires, and a later call takes it up. That costs a few megabytes at most, for 65,536
envelopes; beyond those the oldest are forgotten. Under overload a new envelope now also waits behind older ones that are submitted again. The place is lost with the process.
`narrow-uplink` has not been run since, so we do not know how many of its expiries remain.

Eight seconds of loss, up to 60%, or of jitter, up to 1.5 s, did not bring about `bad-day`'s slow results among sixteen validators on the simulated clock. Ten seconds later the worst member's p99 was at most 1,204 ms.

**Tests.** The seeds are in `.ci/seeds`. `an_envelope_that_is_submitted_again_keeps_its_place_in_line` failed before, and Python has it too. E10's test is expected to fail. The time to load a large state has none.

**Review.** The place in line was attacked by reading. Two calls with one envelope share a place; when one ends, the other takes it again at its next look. An envelope leaves the line when it expires, so it cannot hold up new ones
for longer than its life. The places are bounded in both clients. The test that was expected to fail has gained an assertion and lost none.

The links' simulation does show a slow recovery from bad weather, if the validator is busy. After 8 s of jitter of up to 1 s, a new batch took 7.1 and 7.3 s to reach the peers at 1.5 and 0.6 MB/s, and 2.3 s at 0.15 MB/s. Reordering by up to 500 ms
gave 9.0, 7.7 and 0.4 s. Loss of 10% or 30%, and jitter of up to 300 ms, gave 0.4 s.

**Jitter passed for a queue that drains.** A trace showed the line in one test for the whole spell. The delay wavered between 825 and 975 ms, and any fall by 30 ms counted as draining. It must now fall by a fifth. After 8 s of that jitter, a new batch then takes
0.4 and 1.9 s, and `a_busy_validator_s_new_batches_flow_within_seconds_of_a_spell_of_jitter` passes.

In one run after that, `narrow-uplink` missed only its limit on the gap between commits, with 3,182 ms.

**A spell of 2 to 5 s could end during its test,** and so pass it, after which the rate rose as slowly as in E10 and a new batch took up to 6.9 s. But such a delay of 900 ms is gone from one report to the next, where a queue
of ours takes a second or more to drain. The rate now doubles after that, as it does after heavy loss. A new batch takes 0.4 to 2.1 s, and `new_batches_flow_within_seconds_of_a_spell_of_jitter_that_is_no_longer_than_a_test` passes.

Reordering by 500 ms is left, and gives 7.5 to 9.4 s. Packets that are overtaken pass for loss, which shrinks with the rate, so each test seems to succeed. We have not shown that any of this is what `bad-day` met.

## A lasting overload

On separate machines, `national` [collapsed](../separate-machines.md#national) to a twentieth of its rate, with the lanes' credit used up. Two rules of the client's could feed that, and both now have a limit.

- **An envelope that a younger one had passed got a second lead for nothing.** On full lines some lanes always pass others. In `national --validators 16 --accounts 100000 --rate 20000 --seconds 60 --loss 0.1 --uplink 24`,
  clients sent 28 MB for that reason, beside 68 MB that had a result. Such rounds now have a budget of their own: one for eight results, and 64 saved up.
- **The oldest went first until it expired.** Once the line is as long as an envelope lives, all that gets in has moments left, and expires in the lane, unpaid. One with under 5 s left, and a fifth of its life, now gives way while the chain moves.

Each has a test of the policy. **What either gains in a real overload is not measured:** we meant to, but [packed batches](../packed-batches.md) ended the overload of the lines. With both, 100 validators on 4 cores, which could execute
five sixths of the load, gave results at a level rate for the 40 s that it lasted. That is too short for a collapse, so K17 keeps its words on one.

## As it was listed before the split

When every line is too small for the load, commits can pause for 4 s and envelopes that were taken can expire. After bad weather,
results can take 5 s although the network is sound again. A restart of all with 25 million accounts takes about 7 s. Sign an
expired envelope anew. `narrow-uplink` and `bad-day` show the first two at their full size. Test: `new_batches_flow_within_seconds_of_a_spell_in_which_packets_overtake_each_other`.

**A member whose own line is too small can miss its proofs for a minute.** In `national --validators 10 --accounts 100000 --rate 12000 --seconds 40 --loss 0.1 --uplink 13 --seed 2348731419`, the heaviest member's envelopes and their
holds need more than its line. At 5eb2e27, 30% of the messages had no answer when the lab stopped waiting, and it reported accepted envelopes without a proof, against P5. Release 0.3.0 does the same, with 39%.
