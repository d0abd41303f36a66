# CN1: A block showed what remained as settled

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** Of 1,500 shares sold, 1,000 settled. The block showed a green "settled" beside the 500 that had not, and nothing of what moved.
- **Cause.** An event carries the obligation as it stands afterwards. The page showed that, and ignored the postings.
- **Fix.** A column for what moved, from the postings, another for what has not settled, and "settled in part" while anything remains.
- **Test.** `test_a_block_shows_what_moved_apart_from_what_remains` in `tests/test_console_answers.py`.
- **Cost.** None.
