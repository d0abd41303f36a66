# E23: the last envelopes that a cut-off home had taken could wait 3.9 s

State: fixed

**How it showed.** `liars --validators 40 --loss 0.1 --liars link-abuser --seconds 20 --seed 81723` gave 3,744 ms for the worst member, where other seeds gave 2,200 to 2,400.

**Cause.** We logged every request and reply of each envelope. A link abuser is cut off, but takes envelopes until it notices that nothing commits. One in 40 of those has only liars for standbys.
It gets others after 2 s, which hold it for 1 s, and its result takes 0.9 s more. It would have got a lead with them if an envelope that was a second younger had had its result, but that takes over a second.

[E20](e20-standbys-in-lumps.md) sends a group after a younger envelope's rescue. The home's last group has none that is younger, and is enough to decide a p99.

**Fix.**

- A lead that says `no_quorum` after a younger envelope has had its result counts as silent for the older ones. In a stall of the whole chain no such result comes, so nothing is copied.
- While standbys are needed and younger envelopes have results, one whose three standbys all say nothing gets a lead with its second round. In an overload standbys refuse, and then it gets none.

On 32 EPYC cores that seed then gave 2,064 ms, and two fresh ones 2,384 and 2,912 (2928772975 and 3023868941), with everything certified. With the seed 81723 the mixed gang gave 3,376, `withholder` 2,704, `junk` 2,912,
`costly` 6,752 and `false-certifier` 1,832. These are single runs, with [the patch for quiet lanes](../deputies.md#where-the-rest-of-the-time-went) applied, and the emulator fell behind in those of `junk` and `costly`.

**What we did not do.** To send all of a lead's envelopes after one rescue, or after any refusal, would make copies in an overload.

**Tests.** The client's transcript `liars.txt`.

**Cost.** A lying lead can have its envelopes ordered twice, as it can by leaving a ping unanswered.
