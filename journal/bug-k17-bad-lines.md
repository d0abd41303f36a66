# K17: on bad or narrow lines, envelopes expire and recovery is slow

State: open, in part

**How it showed.** At 732dbe8, `bad-day` with the seed 173599674 let 22,601 transactions expire, and `narrow-uplink` with
2497447410 had a gap of 4.7 s and let 23 expire. The simulator's seeds 5, 9748 and 15540 missed the 5 s, and so does a restart
with 25 million accounts, which takes 6.9 s to load them.

**Cause.** In part [E10](bug-e10-line-that-grows-again.md): the links are slow to use a line that has grown again. The rest is not
known.

**Fix.** None of its own. Both scenarios were run once at 88f05d6, on 16 cores each, and both still fail. `bad-day` certified
everything, but its p99 in a calm was 5,344 ms against a limit of 2,000. `narrow-uplink` had a gap of 3,828 ms against 3,000, and
a p99 of 2,448 ms afterwards against 2,000. **It let 11,743 of 2.6 million transactions expire, which is worse than before.** The
lab's members now go on sending an envelope unless everybody that they reached has refused it, so some that counted as refused may
now count as expired. We have not confirmed that. The three seeds pass, but a seed plays differently once the code has changed.
Seeds 0 to 7,999 of `sim` pass too.

**Tests.** The seeds are in `.ci/seeds`. Of the rest, only E10 has a test that is expected to fail.

## Known issue

When every line is too small for the load, commits can pause for 4 s and envelopes that were taken can expire. After bad weather,
results can take 5 s although the network is sound again. A restart of all with 25 million accounts takes about 7 s. Sign an
expired envelope anew. `narrow-uplink` and `bad-day` show the first two at their full size; in CI only E10's test shows a part.
