# CN31: Trades that match during every reading can feign a need

State: open

**Found by** the developer who fixed CN30.

**How it showed.** It is what remains of [CN30](cn30-need-from-a-later-trade.md) if the same happens in each reading. It was shown on the page, and the command reads in the same way.

**Cause.** Obligations and balances are of different heights, and no notice tells of a trade that is not yet due.

**What a fix needs.** A validator that gives an account's balances with the sums of its obligations, at one height. To read until nothing moves would never end for a busy member, and to show nothing would hide a true need.

**Test.** The last case of `test_nor_does_one_that_has_matched_meanwhile_with_its_cover` in `tests/test_console_answers.py`, which is expected to fail.
