# RE13: Under retention, `submit --status` can say `unknown` of what it could know

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** A member's last notice before a file had been pruned everywhere. The file's instruction settled, and `notices --from 1` proved it, but `--status` wrote `unknown`.

**Cause.** The search for the first notice since the file had to read one from before it, and any failure made every row unknown.

**Fix.** A pruned notice ends the search, and those after it are read. Only a row whose end is not among them is `unknown`, since nothing shows when the pruned notice was made.

**Test.** `test_the_status_of_a_file_follows_the_notices_that_are_left`.

**Cost.** None.
