# CL13: `submit --again` signs half a close-out in a file that 0.4.0 began

State: fixed

**Found by** the tester of the clients' fixes.

**How it showed.** Under 0.4.0 a [close-out of two stops](le8-close-out-by-half.md) failed whole for lack of cash. After the upgrade and funding, `--again` paid 1,250.00 and left the net.

**Cause.** Linked groups were checked only while a file was new.

**Fix.** `halves.rs` finds the groups that could settle by half, and none is signed as it was written. `--again` leaves them out with a note. An unsent one ends the run with 6, unless the next row has the side that it lacks.
That row is then linked to it, so all of them settle or none does.

The first attempt held back every such group that is unsent. But the half-sent file of `tests/old-network`, from 0.3.0, links a payment to a delivery whose other side is the next row, and it is promised that such a file is finished.
The second sent those groups once as written, and so paid for a delivery whose other side was missing or did not match.

**Tests.** `test_a_begun_file_signs_no_close_out_of_two_stops` and `test_a_begun_file_pays_for_no_delivery_that_stays_pending`. Both fail without the fix.

**Cost.** An old file with any other such group goes no further, even if the other side is pending already. Its other unsent rows go into a new file.
Where the old network's delivery has lapsed, its other side now fails as `linked_failure`, and no longer as `validity_ended`.
