# R91: a log that nobody read hung a validator

State: fixed

**How it showed.** With its standard error full, a validator stopped voting at its next line, and its health gave no answer. With one more down, four validators stalled.

**Cause.** Each line was written on the thread that logged it.

**Fix.** A thread writes the log from a bounded queue, which drops and counts. A validator that panics or fails waits 5 s for the last lines, and then ends without its message, which would hang too and keep it from being restarted. `tracing-appender` has such a queue, but cannot say whether it has drained.

**Tests.** `test_a_validator_whose_log_nobody_reads_settles_and_stops`.

**Cost.** A kill can lose the last few lines.
