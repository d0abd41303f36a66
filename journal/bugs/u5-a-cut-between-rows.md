# U5: A bulk file that is cut between two rows passes for whole

State: fixed for files with a count, and a limit without one

**Who found it.** The developer who mended [R73](r73-file-cut-off.md).

**Cause.** CSV has no mark for its end.

**What is mended.** Both ways in which such a cut moved money wrongly. A file that stops in its last reference is refused, where it used to pay under a shortened one.
And the whole file, under another name, [no longer pays the first rows again](u7-a-copied-file-pays-again.md). `a_file_that_is_cut_anywhere_is_refused_or_has_only_true_rows` now has both references, and `test_a_cut_file_and_the_whole_one_pay_no_row_twice` fails without the fix.

**Cost.** A file whose last column is a reference must end its last line.

**Counted files.** A first row of the kind `file` states the number of rows, so any cut between two shows: `test_a_counted_file_that_is_cut_between_rows_pays_nothing`. Real networks that are founded under protocol 3 refuse a file without a count.

**What is left.** On other networks the rows before the cut of an uncounted file are paid truly, with a warning, and the status is 0. `tallyrun recover` lets the whole file go on from there.

**Why no default can mend it.** Let W be a whole file of two rows, and C a file of three that is cut after the same two. Their bytes are equal, and so is all else that the command can read. So it takes both or refuses both.
To refuse both is to refuse every file that the manual has ever shown.

| Option | Verdict |
|---|---|
| Demand `--rows`, or a last line that marks the end | It stops every existing program and spreadsheet. Unless the file's writer changes, a script would count the rows of the cut file, which shows nothing |
| Refuse a file that is open for writing, or has just changed | A copy that has broken off is closed, and may be old |
| Refuse a length that is a multiple of 4,096 | It refuses one whole file in 4,096, and misses a writer that flushes each row |

**A second reader's verdict: it is a limit, for a file without a count.** That reader wrote neither the argument nor the fix, and tried these ways round it.

| Attempt | Why it fails |
|---|---|
| Let the ledger know | The ledger learns of the file only from the command, which has read the same bytes for W and for C |
| Ask the file system: size, times, an open writer | A whole file that was copied, and a cut one that was copied, differ in none of them |
| Compare with the sender's earlier files | It guesses from the usual length, so it refuses a true short day and takes a late cut |
| Wait until the file has stopped growing | A copy that has broken off has stopped |

The argument proves that no rule can tell W from C. It does not prove that both must be taken: that is a choice for the sake of existing programs, and a network that demands a count has no such bug.
A count helps only if the file's writer states it. It must come first, since a last row would be cut off too, and the file would pass for one without a count.

**Test.** `test_a_counted_file_that_is_cut_between_rows_pays_nothing`.
