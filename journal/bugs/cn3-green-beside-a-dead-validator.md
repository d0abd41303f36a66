# CN3: A member's page stayed green beside a dead validator

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** With 30,000 obligations, "no fails" stayed green for 30 s after the validator was killed.
- **Cause.** The page slept 1 ms for each item inside its only loop.
- **Fix.** The loop never sleeps longer than its 2 s. It asks for the health and the member's count of notices each time, and only the long reading is put off. Unread notices turn the green to a warning. An outage ends the pause.
- **Test.** `test_a_member_with_long_lists_is_told_of_news_and_of_a_dead_validator` in `tests/test_console_answers.py`.
- **Cost.** Two small requests every 2 s during the pause.
