# LI3: a liar's false round trips left waits of 30 s after a healing

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** While an honest link was cut, a liar made Δ 15 s. After the healing the first certified result took over 30 s, 5 runs of 5.

**Cause.** Requests for batches, blocks and gaps stored their next turn as a time, made from the Δ of the moment. So did the pause between batches and the wait for returning links.

**Fix.** A `Wait` counts in Δ, and ends by the lesser of the Δ at its start and the present one.

The first version followed the present Δ upwards too. That changed the course of many simulated runs, and seed 163 then missed its 5 s: a slow sync outlasted the healing by 1.3 s, and two faulty leaders followed, as in [C25](c25-slow-leaders-in-a-row.md).
The version that only shortens changes less, and lets no liar lengthen a running wait. It does not mend what that run showed.

**Test.** `stale_waits.rs`, in the transcripts.
