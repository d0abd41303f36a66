# D18: after a lost `MARK`, a validator that had pruned called settled envelopes absent

State: fixed

A review of [D3](d3-stretch-deleted.md)'s fix found it. Retention leaves one segment of results below the lowest height that counts. A merge of the index dropped that segment's
entries, but its run still claimed to cover them. A `MARK` that is written anew begins at the first segment on the disk, so those heights counted again, with nothing in the index.
The validator would have signed that their envelopes had expired.

A merged run now covers only the heights whose entries it keeps. So such a start finds that the runs do not reach down far enough, and builds the index again.

Test: `a_lost_mark_brings_back_no_heights_that_the_index_has_dropped`, which failed before the fix.

Cost: that start reads all results that are held.

**Review.** A reading of the fix found nothing.
