# CN9: A wrong pass got no message, or locked the tab

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** A wrong pass changed nothing. One in curly quotes gave "This validator is not answering", and after a reload no form.
- **Cause.** The validator answers an unreadable pass as it does none. A character that no header can carry made the browser fail every request, and the pass was kept.
- **Fix.** Such characters are replaced, so the pass is merely wrong. A refusal of a request that had a pass says that the pass was refused.
- **Test.** `test_a_wrong_pass_is_called_wrong_and_can_be_replaced` in `tests/test_console_answers.py`.
- **Cost.** None.
