# OP3: copies of 0.3.0's folders were not in doubt, and dropped a certified payment

State: fixed

**Who found it.** The tester of the operator's tools.

**How it showed.** Cold backups were made during the stop for the upgrade. Within the hour two of four disks were restored from them. With the survivor that was behind, they certified a chain without the last payment.

**Cause.** Release 0.3.0 wrote no `ORIGIN`, and a folder without one passed for an original, so that an upgrade would need no `confirm`.

**Fix.** Such a folder is a copy, unless it shows that it has grown where it is: its `FORMAT` was born over a second before the date of its last block. All of a copy's blocks are older than its files. The doubt is noted before a block is fetched.

| Option, on paper | Why not |
|---|---|
| Doubt every folder without `ORIGIN` | Every upgrade would need f+1 operators' word |
| A mark beside the key, once `ORIGIN` is written | It goes back with a whole machine |
| A file born after it was last modified | Catches `tar`, but not `cp -r`. It also doubts a folder that was restored long ago and has run since |

**Tests.** `copies_from_before_an_upgrade_do_not_outvote_a_survivor_that_starts_late` fails without the fix. `folders_of_an_earlier_release_go_on_after_a_short_stop_of_all` is the upgrade in place, and now lets its folders get two seconds old.
The old network's archive is a copy, so its preloaded clock now also backdates births.

**Cost.** Leaving 0.3.0 needs `confirm` on file systems without times of birth, and for folders that never held a block.

**What is left.** A copy of a 0.3.0 folder passes if it was made while the machine's clock was over a second behind the last block's date.
