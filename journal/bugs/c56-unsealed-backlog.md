# C56: with small lanes, an outage left a backlog of three times its bound

State: fixed

**How it showed.** Two unrelated changes of timing each made one seed of `sim --epochs --growth --whole-machines` miss the 5 s: 85 and 6529. Blocks committed within two seconds of the healing, but what was sent after it did not.

**Cause.** Both seeds draw the tight limits, under which a lane and a block are 512 KiB. A validator had come to accept twice what it may seal. But the rule that holds all lanes to five blocks of work counts only sealed
batches, and those alone hardly reach five blocks. So each lane took a megabyte during the outage.

**Fix.** An author that has more waiting than it may seal scales what it sees of the others by as much. A heavy lane beside light ones is hardly affected, since the fullest lanes do not count.

**Test.** `work_that_waits_unsealed_behind_full_lanes_counts_towards_the_five_blocks`.

**Cost.** A lane that is over `max_lane_work` refuses sooner while two and a half blocks or more wait in the others.
