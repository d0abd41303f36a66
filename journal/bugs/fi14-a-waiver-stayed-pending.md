# FI14: `now` stayed `pending` for a waiver that had taken effect

State: fixed

**How it showed.** The tester of the connectors found it. It showed for the member that asked first.

**Cause.** `now` followed only instructions.

**Fix.** It follows a waiver's obligation too, to `done`, `withdrawn`, `settled` or `lapsed`. For a `book` it still repeats the result.

**Tests.** In `tests/test_folder.py`, `test_the_results_follow_a_request_that_waited`. It fails on 0.4.0.

**Cost.** Later runs of a file with waivers read their members' notices.
