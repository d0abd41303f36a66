# FI33: A dividend could be paid both with and without a name

State: fixed

**How it showed.** The tester of the fixes for files found it. One that had been paid was worked out again with `--event`, and got new files and new claims without a word.

**Cause.** Only a dividend without a name was compared with earlier ones.

**Fix.** A named one is refused if one without a name has been paid or written with its terms, and the reverse if this user has written it. `--another` says that they are two.

**Tests.** In `tests/test_twin_dividends.py`, `test_a_dividend_is_not_written_both_with_and_without_a_name`.

**Cost.** One more flag for a true second dividend. Two different names still mean two dividends, and a named one from another machine is not found.
