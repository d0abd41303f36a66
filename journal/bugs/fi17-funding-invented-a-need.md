# FI17: `--funding` invented a need while trades settled

State: fixed

**How it showed.** The tester of the connectors found it. A seller that was never short was told that it needed thousands of shares.

**Cause.** The obligations were read at earlier heights than the balances.

**Fix.** The member's notices bring each obligation to the height of its account's balances. Reading again until nothing moves would never end for a busy member.

**Tests.** In `tests/test_funding_and_postings.py`, `test_funding_names_the_same_need_while_trades_settle`.

**Cost.** Two more lists, and the notices that come meanwhile. The hints of `--due` can still be of mixed heights.
