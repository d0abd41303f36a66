# CN2: Amounts without their decimals, and a cancellation called settled

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** An issue of 1,234.56 EUR read "quantity 123456", a mandate's cash likewise. A trade id was cut with no sign, and its cancellation was "settled".
- **Cause.** Most kinds of transaction fell through to a dump of their fields, each cut at 20 characters.
- **Fix.** `wording.js` has the command line's words for those kinds, and a cancellation or a waiver is "done". Governance, keys and seats still show their fields, and a cut there ends in an ellipsis. Long descriptions wrap.
- **Test.** `test_transactions_have_the_command_lines_amounts_and_words` in `tests/test_console_answers.py`.
- **Cost.** The words are written twice, in Rust and in JavaScript.
