# D5: with a retention budget, a disk that once fell below `min_free_mib` filled up for good

State: fixed

Retention keeps all from the oldest snapshot on, and no snapshot was saved below `min_free_mib`, so each waited for the other.

A validator that is over its budget now saves snapshots whatever the reserve says. If the disk is short as well, it deletes the older of its two snapshots at once, since a chain that stands still brings no new one.

Test: `retention_goes_on_when_the_disk_is_nearly_full`, which failed on the old code.

Cost: such a snapshot uses the chain's reserve while it is written, and there is only one snapshot while the disk is short. A disk with no room for a second snapshot at all must still be grown.

**Review.** Read, and the small `disk-full` scenario passes. Nothing was found.
