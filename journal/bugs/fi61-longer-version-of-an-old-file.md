# FI61: the whole version of a cut file that 0.4.0 paid is paid in full

State: open

**Who found it.** The tester of the third fixes of files.

**How it showed.** The rows that both have are paid twice.

**Cause.** That release kept no record of a file's first rows.

**Why it is open.** No fix has been tried.

**Test.** [`fi61_longer_version_of_an_old_file.py`](../../tests/known-bugs/fi61_longer_version_of_an_old_file.py), which is expected to fail.
