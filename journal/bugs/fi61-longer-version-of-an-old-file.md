# FI61: the whole version of a cut file that 0.4.0 paid is paid in full

State: fixed

**Who found it.** The tester of the third fixes of files.

**How it showed.** The rows that both have are paid twice.

**Cause.** That release kept no record of a file's first rows.

**Fix.** Its journal has the signed envelopes. A new file is now compared with the first rows that each journal in its folder has signed.

**Test.** `test_a_cut_file_and_the_whole_one_pay_no_row_twice`, with release 0.4.0 for the first file. It fails without the fix.

**Cost.** A new file reads the first envelope with payments of each journal beside it. From another folder, this is [U7](u7-a-copied-file-pays-again.md).
