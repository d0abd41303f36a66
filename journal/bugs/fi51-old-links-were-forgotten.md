# FI51: Links that 0.4.0 took were forgotten with their files

State: fixed

**Who found it.** The tester of the back office's files.

**How it showed.** Under 0.4.0, A was cancelled and its correction B matched. After the upgrade the files were archived, and a second correction of A was sent beside B.

**Cause.** The lines of 0.4.0 have no links. They were read from the files that were there, and never recorded.

**Fix.** Each run records the links that the journal lacks, in a line `linked`.

**Test.** `test_an_old_link_is_remembered_once_its_file_is_archived`.

**Cost.** One more kind of line, which 0.4.0 cannot read. A link whose file was archived before the first run of 0.4.1 is recorded nowhere.
