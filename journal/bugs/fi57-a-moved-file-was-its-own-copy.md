# FI57: A moved file was refused as its own copy

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** A first run signed nothing. The file was moved with its journal, and then refused, with `--status` too.

**Cause.** Until a journal had signed, only the path told the file from a copy.

**Fix.** The user's memory notes each journal that has passed the check, by its device, inode and time of birth. `--status` checks nothing. To pass every file that has a journal would be wrong: of two copies that are submitted at once, the refused one has one too.

**Test.** `test_a_file_that_is_moved_with_its_journal_before_it_has_signed_is_no_copy`.

**Cost.** One more small file in the memory for each bulk file. After a move to another file system, such a file still needs `--another`.
