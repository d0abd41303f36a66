# R78: The bulk files `pay` and `pay.csv` shared their results

State: fixed

**How it showed.** Both wrote `pay.results.csv`, so a paid row showed the other file's `insufficient_cash`. It is a rest of [R5](r5-stale-results.md). `--results` could also name another file's journal, which was then removed.

**Cause.** Two names had the same name for their results, and only a file's own journal was protected.

**Fix.** The second of such a pair to begin is refused unless it has `--results`. If both have begun, one that finds the other's results in the usual place writes `FILE.results`. It knows its own by the id of its first envelope. `--results` refuses any journal, and any file that has one.

**Tests.** `test_two_bulk_files_do_not_share_their_results` and `files_whose_results_have_the_same_usual_name_never_replace_each_others`. Both fail with release 0.3.0.

**Cost.** None for a file without such a twin.

**Options.** Another name for all files without `.csv` would be simpler, but their scripts read the documented one.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
