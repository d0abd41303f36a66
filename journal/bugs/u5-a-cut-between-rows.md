# U5: A bulk file that is cut between two rows passes for whole

State: open

**Who found it.** The developer who mended [R73](r73-file-cut-off.md).

**Cause.** CSV has no mark for its end.

**What is mended.** Both ways in which such a cut moved money wrongly. A file that stops in its last reference is refused, where it used to pay under a shortened one.
And the whole file, under another name, [no longer pays the first rows again](u7-a-copied-file-pays-again.md). `a_file_that_is_cut_anywhere_is_refused_or_has_only_true_rows` now has both references, and `test_a_cut_file_and_the_whole_one_pay_no_row_twice` fails without the fix.

**Cost.** A file whose last column is a reference must end its last line.

**What is left.** The rows before the cut are paid truly, and the status is 0. Those bytes are also a whole file of fewer rows, so no rule can refuse the one and take the other.
Demanding `--rows` would refuse every file that is sent today, and a count that is taken from the cut file shows nothing. Only the file's writer can state its totals.

**Test.** [`u5_cut_between_rows.py`](../../tests/known-bugs/u5_cut_between_rows.py), which is expected to fail.
