# F8: a test of backups failed when results had not yet reached their file

State: fixed

**Who found it.** CI.

**How it showed.** `test_results_beyond_the_chain_or_a_start_that_never_ended_make_no_backup` got no objection from `audit --backup`.

**Cause.** The test killed the validator straight after a payment, and put its results beside an older chain. But results are written some time later, and in that run their file had only its header. The audit was right.

**Fix.** The test waits until that file has grown after the payment. It then passed 60 times of 60.
