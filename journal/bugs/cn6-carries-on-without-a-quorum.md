# CN6: "The network carries on" without a quorum

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** With two of four validators paused, the banner said so for up to 0.8 s, beside "2 of 4 up".
- **Cause.** The quorum was judged by links alone, and a paused validator is silent before it is disconnected.
- **Fix.** Fewer up than a quorum is "No quorum", by the same count that the page shows.
- **Test.** `test_too_many_silent_validators_are_no_quorum` in `tests/test_console_answers.py`.
- **Cost.** None.
