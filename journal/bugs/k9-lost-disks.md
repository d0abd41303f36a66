# K9: no page said what to back up or how to restore it, and a replaced disk was not seen to become whole

State: fixed

[The page on backups](../../docs/operate/backups.md) now exists, and `test_no_payment_is_lost_with_one_two_or_three_of_four_disks` runs its commands. A review of it found two faults. It ended at health, before the history had
come back, and it told the operator to delete the old data folder, which may hold the only copy of some. It now waits for `tallyrun_missing_heights` to be 0, and moves that folder aside. The test runs both.

`every_disk_is_replaced_as_the_runbook_says_while_payments_go_on` replaces four disks in turn under a light load, and reads the whole chain from each. It failed before [D1](d1-false-zero.md) was fixed.
One run by hand had four validators on five cores and 78,000 transfers a second: a replaced disk filled in 105 MiB, and was whole after 6 s.

What remains is no fault of the software: a transaction that was only on disks that are all lost is lost. The page says when that can be, and what to do.

**Cost.** None to the software. A replaced disk now needs room for the old data folder until its history is whole.

**Review.** Only read. The page waits for the pass over history as well as for the missing heights.
