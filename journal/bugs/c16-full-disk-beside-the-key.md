# C16: a full disk beside the key showed only when an epoch ended

State: fixed

**How it showed.** A review found that a validator starts although nothing more fits into the folder for its proofs. It would have stopped at the end of the epoch, at the same moment as all others in that state.

**Cause.** The trial at the start made an empty file, which fits on a full disk.

**Fix.** The trial writes and syncs 64 KiB. That brought [O21](o21-no-start-on-a-full-disk.md), and the file now stays.

**Tests.** `a_full_disk_beside_the_key_shows_at_the_start_and_not_at_the_end_of_an_epoch` failed without that.

**Cost.** One sync at each start.

**Review.** A reading found one more cost. If the proofs share a full disk with the data, the validator no longer starts.
