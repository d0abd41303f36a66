# CN8: One side of an obligation between a member's own accounts

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** "We get 1,000 S511" stood beside the reason "we lack securities".
- **Cause.** Only the first of the member's sides was shown, in the lists and in what had lately settled.
- **Fix.** Both sides are shown, each amount with its account.
- **Test.** `test_an_obligation_between_a_members_own_accounts_shows_both_sides` in `tests/test_console_answers.py`.
- **Cost.** None.
