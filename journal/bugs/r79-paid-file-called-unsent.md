# R79: `tallyrun submit` exited with 1 or 5 for a file that was partly paid

State: fixed

**How it showed.** By reading every exit. A later run whose key was missing, or whose journal was held or damaged, exited with 1, "nothing was sent". A run whose second envelope expired exited with 5, "safe to repeat". A script that then wrote the rows to a new file paid them again.

**Cause.** The status spoke of one run or one envelope, and its reader asks about the file.

**Fix.** Once the journal holds a signed envelope, or cannot be read, every error exits with 6. An expiry gives 5 only if no row is done. A file that has changed is still refused with 1, since to run it again never helps; its message now says what pays twice.

**Tests.** `a_later_run_that_fails_does_not_say_that_nothing_of_the_file_was_sent` and `test_a_file_that_is_partly_paid_is_not_called_expired`. Both fail with release 0.3.0.

**Cost.** A script that repeats on 6 also repeats on such errors, until somebody reads the message.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
