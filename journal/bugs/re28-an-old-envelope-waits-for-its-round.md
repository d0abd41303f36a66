# RE28: after an outage, an old envelope could wait 8 s behind younger ones

State: fixed

**Who found it.** The check from outside, in `patience` with the seed 411031366, on two cores of a machine whose load was 170.

**How it showed.** Calls that began as a bare quorum came back from a power cut took 5 to 15 s. The oldest was ordered 8 s after the chain had gone on.

**Most of that was the machine.** The record has the validators' cores 82 to 100% busy. Three of the four were replaying 280 blocks, and refused everything for 3 to 6 s. The fourth left hundreds of requests unanswered.
A new cut then stopped the chain for 2.6 s, just before the block that had the oldest call. On four cores the same seed was clean, as were `bare_power -n 7` and `dead_home`.

**The rest was the client.** An envelope's rounds grow up to 8 s apart while nothing commits. Whether younger envelopes had passed it was looked at only when its next round was due. So if a round fell just before the end of an outage, and
its leads were slow and its standbys starting, nothing more was done for it for as long as it was old. By the policy's times, that cost the call above about a second, and it could cost 6 s.

**Fix.** From 2 s after its last round on, it looks every 500 ms whether it has been passed. The round comes out of the same budget as before, so an overload gets no more copies.

**Test.** The last case of the client's transcript `load.txt`. Without the fix it has no round at 10 s.
