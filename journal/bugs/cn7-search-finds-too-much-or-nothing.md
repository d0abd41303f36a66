# CN7: The search found too much, or nothing without a reason

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** `member-1` found member-12, and `200` any id with those digits. A netted trade's reference found nothing.
- **Cause.** Every word was matched as a part of any text. The ledger keeps no references or trade ids in a net.
- **Fix.** Numbers, names and symbols match only whole. A table whose nets the search has all hidden says what nets lack.
- **Test.** `test_the_search_takes_accounts_and_names_whole_and_says_what_nets_lack` in `tests/test_console_answers.py`.
- **Cost.** Digits alone no longer find a reference of which they are a part.
