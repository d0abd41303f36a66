# R21: On a line of 32 Mbit/s the export never got past the largest block

State: fixed

**How it showed.** A block of 54 MB had not arrived after 100 s and 387 MB.

**Cause.** Three questions shared the line, and each was ended after 30 s. Two more causes lay behind that: a connection was dropped when its pong waited
for 3 s behind the answer, and the export began again after each `--timeout`.

**Fix.** In Rust and Python a page may take two minutes, and as long again as its read has lasted, so on any line one arrives in the end. A
connection that delivers data is not silent. The export doubles its wait each time, up to an hour.

We did not stop asking others while an answer flows. One liar could then hold up every page for half a minute, on a fast line too.

**Tests.** `a_block_that_takes_minutes_arrives_over_a_slow_line`, `test_python_gives_a_page_longer_than_other_answers` and
`test_an_export_waits_longer_each_time_for_a_block_that_is_slow_to_come`.

**Cost.** On a slow line a page is still fetched up to three times over. A liar that was asked first keeps one of the three places for two minutes. In a long
outage the export says less and less often that it waits. A program's own time limit must allow for its line.

**Review.** By reading: the export's wait does not shrink again after a page has come, which only delays its word that it waits.
