# D2: a read that failed once at a start deleted sound snapshots

State: fixed

`SnapshotStore::load` treated every error as damage, and unlinked the file. With pruned history that could be the only copy of the ledger.

An error of I/O now stops the start and names the file. A damaged snapshot gets `.damaged` after its name. Only drafts are deleted, and no longer whatever else is in the folder.

Tests, which both failed on the old code: `a_snapshot_that_cannot_be_read_stops_the_start_and_is_still_there_for_the_next`, and a new assertion in
`a_restart_executes_only_what_follows_the_newest_sound_snapshot`. In the script that first showed it, both snapshots now survive two reads that fail with EIO.

Cost: a snapshot on a bad sector needs the operator to move it aside, and damaged ones take space until they are deleted by hand.

**Review.** Read for other deletions of snapshots; none was found. The lab's planted leftover now has a real draft's name, which the fix requires, and its small crash points recover in all three stories.
