# CN4: One page was counted as the whole list

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** Lists of 1,300 and 2,600 both ended in "And 500 more".
- **Cause.** The operator's page read only the first page of 1,000.
- **Fix.** Both pages read lists through `lists.js`, up to 50,000 items, and say so if they reach that.
- **Test.** `test_a_members_lists_are_counted_past_their_first_page` in `tests/test_console_answers.py`.
- **Cost.** A request for each 1,000 items.
