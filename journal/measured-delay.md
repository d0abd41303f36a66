# A measured Δ

**The problem.** Δ grew with failed views. While an honest validator is away, liars can fail every view, and each rule for shrinking Δ again could be used up. The next commit then took a minute
([C35](bugs/c35-brief-returns.md)).

**The answer.** [Δ follows the round trip to the validator that completes a quorum](../crates/consensus/README.md#timers). It has no memory, so the count of returns and the floor by the last eight rounds are gone.

| Option | Outcome |
|---|---|
| The links' round trips alone, with a stretch by half | Not enough, by reading the links' meter: it takes out the time for which a peer held a packet. If every message waited half a second for a core, the timers would never grow to meet that, where the old ones did. |
| **Those, and probes while Δ is in question** | Chosen. Probes exist for rule 6, and take the way that votes do. In `timers_grow_to_a_delay_that_the_links_do_not_see_and_shrink_with_it` every message takes 2 s, the chain goes on, and Δ is back at 240 ms within 5 s of the healing. |
| Probes all the time | Two more messages for each pair every 1.2 s, to learn nothing on almost every day. |
| The slowest recent sync | One sync that spans a pause or a full disk would make Δ 15 s, just when a recovery needs it short. The quicker of the last two counts instead. |
| Failing a validator's health when its links are slow | Clients leave a validator that is not healthy, and all would be so together. It is an alert instead. |

**A cost that we had not foreseen.** Long timers had also slowed the views that fail while liars hold the quorum. Now those keep their usual pace, and each leaves a block that must be kept, in case its QC was concealed. Every poll searched
them all, and the test of forty outages of up to twenty minutes took 405 s. The tree now knows which blocks are still in play, and that test takes under 55 s. The blocks still take memory and disk until the next commit: about 5 KB
for each failed view among 100 validators.
