# C49: a restart ended the doubt of an old image

State: fixed

**How it showed.** A review of [rule 12](../disks-in-doubt.md), before any release had it, restored two of four validators from old images. The third had missed the last payment, and the fourth was late. The images stayed in doubt, as they should.
Then they were restarted, and the three went on, healthy, without the confirmed payment. Nobody had lied or confirmed.

**Cause.** A node in doubt still fetches and commits blocks from any peer. The age of its folder was kept only in memory, so the next start took the third's recent blocks for its own.

**Fix.** A start in doubt first notes the date of its last block in `ORIGIN`, and later starts go by that, until a quorum has answered or the operator confirms. An empty folder is marked as a copy, and so is any on a full disk, since that takes no room.
The same note serves for the exit on a jump of the clock, which had one of its own.

**Tests.** `old_images_stay_in_doubt_across_a_restart_whatever_they_have_fetched` and `blocks_that_were_fetched_in_doubt_do_not_end_it_at_the_next_start` fail without the note. The simulator had not found it, because it restored images only
from epochs that had ended over T before. It now restores any old image, but it only mirrors the note, so the node's tests are what guards the file.

**Cost.** Two syncs at a start in doubt. A validator that cannot create a file in its data folder then does not start.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#c15-and-c49-rule-12).
