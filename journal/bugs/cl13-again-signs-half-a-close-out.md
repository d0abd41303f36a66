# CL13: `submit --again` signs half a close-out in a file that 0.4.0 began

State: fixed

**Found by** the tester of the clients' fixes.

**How it showed.** Under 0.4.0 a [close-out of two stops](le8-close-out-by-half.md) failed whole for lack of cash. After the upgrade and funding, `--again` paid 1,250.00 and left the net.

**Cause.** Linked groups were checked only while a file was new.

**Fix.** `Premises::broken` also names the groups that are about to be signed and could settle by half. `--again` leaves them all out with a note. An unsent close-out of two stops ends the run with 6.

The first attempt held back every such group that is unsent. But the half-sent file of `tests/old-network`, from 0.3.0, links a payment to a delivery whose other side is the next row, and it is promised that such a file is finished. So the other kinds are still sent once, as written, and can settle by half if the other side never comes.

**Tests.** `test_a_begun_file_signs_no_close_out_of_two_stops`, for failed and for unsent rows. Both fail without the fix.

**Cost.** A file of 0.4.0 with an unsent close-out of two stops goes no further, even if the obligation is due. Its other unsent rows go into a new file.
