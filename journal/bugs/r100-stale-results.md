# R100: `submit` called rows pending that had settled, and could not send failed ones again

State: fixed

**How it showed.** A second run over a file of instructions repeated `pending` long after the trades had settled or been cancelled. After funding a short account, the only way to resend the failed rows was a copy
of the file, which would have paid its other rows twice. A cancellation that worked was printed as `settled`. With 200,000 pending, `tallyrun instructions` failed after 30 s.

**Cause.** The results knew only each envelope's outcomes. The list was fetched whole from one validator, under a bound of 100,000 against liars.

**Fix.** The column `now`, from the member's notices; `--again`, as a further round in the same journal; and pages with filters. [Files and keys](../files-and-keys.md) has the design.

**Tests.** In `tests/test_files_and_keys.py`: `test_a_files_present_status_is_told_and_its_instructions_are_listed_in_pages` and `test_again_pays_only_what_failed_also_after_a_run_that_was_cut_off`. Both fail with release 0.3.0.

**Cost.** A repeated run reads the member's notices since the file's first row, and keeps their ends in memory. Release 0.3.0 cannot read a journal that has recorded failures.
