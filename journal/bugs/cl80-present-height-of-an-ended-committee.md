# CL80: the present height counted a quorum of a committee whose epoch had ended

State: fixed

**Who found it.** A tester who read the client, as a lead. It was shown later with scripted validators.

**How it showed.** Two honest validators were cut off just before the end of their epoch, and one had endorsed its last block. A liar showed the client that block's certificate, and withheld the next epoch.
`present_height` returned the height of the end, although the next committee could have gone on without those two. A list that was agreed at that height could be stale.

**Cause.** A validator counts once the last block that it has seen is proven. The end of an epoch proved that, while the client still counted the old committee's seats.

**Fix.** While the client knows an end and not the next epoch, another's proof makes no validator count.

**Test.** `the_present_height_takes_no_quorum_of_a_committee_whose_epoch_has_ended`.
