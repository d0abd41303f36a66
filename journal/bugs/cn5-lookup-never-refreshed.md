# CN5: A lookup was never refreshed

State: fixed

- **Found by** the tester of the console, in Chromium.
- **How it showed.** An old balance stood under "Healthy", a member's card had no height, and a lookup during an outage failed for good.
- **Cause.** A card was read once, when the address changed.
- **Fix.** Every card that can still change is read again, and accounts and members state their height. A failure replaces the card, and is retried.
- **Test.** `test_a_lookup_follows_the_ledger_through_an_outage` in `tests/test_console_answers.py`.
- **Cost.** An open card is read every 2 s, or less often if its lists are long.
