# CN2: Amounts without their decimals, and a cancellation called settled

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** An issue of 1,234.56 EUR read "quantity 123456", a mandate's cash likewise. A trade id was cut with no sign, and its cancellation was "settled".
- **Cause.** Most kinds of transaction fell through to a dump of their fields, each cut at 20 characters.
- **Fix.** `wording.js` has the command line's words for every kind, and a cancellation or a waiver is "done". A seat has its number, without the name that the command line adds. Long descriptions wrap.
- **Test.** `test_transactions_have_the_command_lines_amounts_and_words` and `test_governance_keys_and_seats_have_the_command_lines_words` in `tests/test_console_answers.py`.
- **Cost.** The words are written twice, in Rust and in JavaScript.
