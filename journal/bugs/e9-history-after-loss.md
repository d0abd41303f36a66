# E9: after a spell of heavy loss, a link did not deliver the history that was on its way

State: fixed

**How it showed.** In the simulation, 4 MiB that were sent during 2 s of 80% loss took 56 s more. Since bulk frames are repaired by shard, it showed otherwise: after a loss of 60%, ten of the 16 frames never arrived.

**Cause.** Real loss used up the credit that limits what a lying peer can have sent again, and waiting bulk frames earn none. The rate also stayed low, as in [E3](e3-slow-after-loss.md).

**Fix.** Each bulk parcel may be sent once more without credit, but only while the peer reports little loss, so the spell cannot use that up. With E3's faster rise a second fault showed, in
`bulk_frames_come_in_order_however_many_packets_are_lost`: a bulk parcel's 8 s could run out before a report had room to name it. They now begin when one does.

**Test.** `history_flows_again_within_seconds_of_a_spell_of_heavy_loss` requires all frames within 4 s, after a loss of 60, 80 and 90%. It failed before.

**Cost.** A liar can have history sent to it four times, where it was three. A link that goes down still gives up its parcels, and the protocol asks again.

**Review.** The test fails without the reserve, with 6 frames of 16. All frames came after single spells of 30 to 70% loss that lasted up to 5 s. A second spell after 0.7 s of calm lost one frame at 50% and
seven at 70%, and 2.8 s at 97% lost all. The protocol must ask for those again. In each of the 16 cases, history that was sent afterwards came within 4 s.
