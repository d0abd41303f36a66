# D23: once an epoch had ended on a full disk, the validator did not start again

State: fixed

**How it showed.** A review of [O21](o21-no-start-on-a-full-disk.md) filled a real file system that held the data and the key's proofs, and ended an epoch. The proof was kept. The
restart, which is the manual's way to make room, was refused with "No space left on device".

**Cause.** The proof uses up some of the 64 KiB that were set aside, and a start insisted on all of it.

**Fix.** If the proofs share their disk with the data, the start only warns. The validator reports that disk as full anyway. A full disk of their own still stops the start, as
[C16](c16-full-disk-beside-the-key.md) needs.

**Tests.** `an_epoch_that_ends_on_a_full_disk_does_not_keep_the_validator_from_starting_again`, which failed before the fix. It mounts a small disk in a namespace of its own. Like the
scenarios with full disks, it says `SKIPPED` on a machine that allows none.

**Cost.** None. A proof that finds no room at all still stops the validator, since it must sign nothing without one.

**Review.** By reading: only the room for the next proof may be missing, and each known proof must still be on disk before the validator starts. The test passed 20 times on two busy cores, and was not skipped.

**Review,** by running. Two more epochs ended on that disk, which was filled again around each of three restarts. Every proof was kept, every start succeeded, and with room the validator had the right balance.
