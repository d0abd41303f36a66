# O21: a validator did not start on a full disk, although a restart is the manual's remedy for one

State: fixed

**How it showed.** In `full_disks` of [the check from outside](../outside-check.md), with the seed 398701045, a validator that was
restarted on a full disk exited at once. It could not prune, and served nothing.

**Cause.** Each start wrote 64 KiB beside the key and deleted them, as a [trial](c16-full-disk-beside-the-key.md).

**Fix.** That file stays, and the next proof of an epoch is written over it. A disk that is still full after that proof stops the
next start, or the next change of epoch, with an error that names the remedy. So can a full file system that copies on write.

**Tests.** `a_restart_and_the_next_proof_use_room_that_was_set_aside_beside_the_key`, which failed before the fix. It looks at the
files, and fills no disk.

**Cost.** 64 KiB of disk.

**Review.** The test fails if the file does not stay. On a file system that was really full, the validator kept the next proof, and then could not start again. That is
[D23](d23-no-start-after-an-epoch-on-a-full-disk.md), whose test plays it, and whose fix lets that start go on.
