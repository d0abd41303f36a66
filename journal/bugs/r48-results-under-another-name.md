# R48: Results under an earlier `--results` name went on calling paid rows unsent

State: fixed

**How it showed.** A review of [R5](r5-stale-results.md) ran a bulk file without a network and with `--results first.csv`, and then under another name. The first file stayed.

**Cause.** A run removed only the results that it would write itself.

**Fix.** Before results that call rows unsent are written, the journal records their path and hash. Each later run removes such files before it sends, unless they now hold something else.

**Test.** `results_under_an_earlier_name_do_not_go_on_calling_paid_rows_unsent`, which fails with the removal taken out.

**Cost.** The journal has a new kind of line, and a run that stops early syncs once more.

**Review.** A reading found that this fix could append to a line that a full disk had torn, after which the journal counted as
damaged. It now takes no line after one has failed: `nothing_is_written_behind_a_line_that_may_be_torn`.
