# FI55: `--again` sent alone a row that had been linked to its group

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** In a file that 0.3.0 had begun, a free delivery was linked to the receipt and payment before it. All failed. `--again` sent only the delivery, so the buyer could take the shares unpaid.

**Cause.** The rows to leave out were the group's as it was written.

**Fix.** They include the row that completes it.

**Test.** `test_a_begun_file_pays_for_no_delivery_that_stays_pending`.

**Cost.** None.
