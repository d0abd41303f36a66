# CN10: Lookups showed the parser's errors

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** The member `member-0`, the block `abc` and a short id from the page's own table each gave a raw error.
- **Cause.** Whatever was typed went into the request's path.
- **Fix.** Members are found by name as on their own page, and envelopes by the short ids that the page has shown. Anything else that cannot be an id gets a sentence.
- **Test.** `test_a_lookup_takes_names_and_short_ids_and_explains_what_it_cannot_take` in `tests/test_console_answers.py`.
- **Cost.** The page remembers the last 10,000 ids that it has shown.
