# U5: A bulk file that is cut between two rows passes for whole

State: open

**Who found it.** The developer who mended [R73](r73-file-cut-off.md).

**Cause.** CSV has no mark for its end.

**What is mended.** Both ways in which such a cut moved money wrongly. A file that stops in its last reference is refused, where it used to pay under a shortened one.
And the whole file, under another name, [no longer pays the first rows again](u7-a-copied-file-pays-again.md). `a_file_that_is_cut_anywhere_is_refused_or_has_only_true_rows` now has both references, and `test_a_cut_file_and_the_whole_one_pay_no_row_twice` fails without the fix.

**Cost.** A file whose last column is a reference must end its last line.

**What is left.** The rows before the cut are paid truly, and the status is 0.

**Why no default can mend it.** Let W be a whole file of two rows, and C a file of three that is cut after the same two. Their bytes are equal, and so is all else that the command can read. So it takes both or refuses both.
To refuse both is to refuse every file that the manual has ever shown.

| Option | Verdict |
|---|---|
| Demand `--rows`, or a last line that marks the end | It stops every existing program and spreadsheet. Unless the file's writer changes, a script would count the rows of the cut file, which shows nothing |
| Refuse a file that is open for writing, or has just changed | A copy that has broken off is closed, and may be old |
| Refuse a length that is a multiple of 4,096 | It refuses one whole file in 4,096, and misses a writer that flushes each row |

**Test.** [`u5_cut_between_rows.py`](../../tests/known-bugs/u5_cut_between_rows.py), which is expected to fail.
