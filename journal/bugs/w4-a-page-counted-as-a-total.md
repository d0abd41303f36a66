# W4: `obligations --due` printed 0 while 500 were failing

State: fixed

**How it showed.** Of 60,000 nets, the last 500 could not be paid. While the settler worked, the command printed `obligations: 0`, and the guide's loop took the day for settled. It also printed `obligations: 100` for 1,848.

**Cause.** The heading counted the lines of one page. Those that settled before their reasons were read were dropped, and that could be all of them.

**Fix.** `obligations` and `instructions` print `NAME: N` only for a whole list, and say `on this page` otherwise. A page that has lost all its lines is read again.
The guide's loop now waits on `--funding`, which also counts what has yet to fall due.

**Tests.** `tests/test_page_counts.py`.
