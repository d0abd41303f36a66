# OP11: blocks fetched under a slow clock hid an old image

State: fixed

**Who found it.** The tester of the fixes for old disks and clocks.

**How it showed.** Two of four went back to old images. One started with its old clock, and fetched the blocks of a survivor that was behind. Its clock was put right before any quorum, yet it was never in doubt, and a certified payment was dropped.

**Cause.** The fix of [SU1](su1-image-with-its-boot.md) judged a folder again only for a jump that was disbelieved. The fetched blocks made the validator believe this one at once.

**Fix.** Until rule 6 is met, the system clock is compared with the clock that cleared the folder, whatever is believed. Before a block that is ahead of the clock is stored, `ORIGIN` gets the present time, so a restart hides nothing either.
To note every start would be simpler, but would erase each `confirm`.
The first try still lost the payment: the note made the validator exit at the jump, and the exit wrote the date of the fetched block over it. A starting validator that has fetched blocks now falls into doubt instead.

**Test.** `blocks_that_were_fetched_under_a_slow_clock_do_not_hide_the_age_of_a_folder`.

**Cost.** One synced write in a start under a slow clock. It replaces a `confirm`, which the running validator no longer needs, but its next start may.
