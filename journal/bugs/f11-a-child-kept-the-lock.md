# F11: a test's child process kept another test's data folder locked

State: fixed

**How it showed.** On busy cores, two tests of the validator could not start: "another process is using" their new data folder.

**Cause,** by reading. The tests share one process. One of them started `unshare`, and between its fork and its exec that child had a copy of every open file, with the lock that another test's `init` was about to close.

**Fix.** The folder gives its lock back before it closes the file, which frees it for all copies.

**Test.** `a_copy_of_the_locks_file_does_not_keep_the_folder`.
