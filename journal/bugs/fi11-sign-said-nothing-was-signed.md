# FI11: `sign` exited with 1 for a draft that had settled

State: fixed

**How it showed.** The tester of the connectors found it. Its author had `TALLYRUN_KEY` set, and asked within the draft's minute.

**Cause.** The command asked the network only if it had no key.

**Fix.** Without `--id` it always asks, and exits with 6 while there is no result.

**Tests.** In `tests/test_premises.py`, `test_the_author_of_a_draft_learns_its_fate_also_with_a_key_at_hand`. It fails on 0.4.0.

**Cost.** A forgotten `--id` gives 6 after a second, in place of 1.
