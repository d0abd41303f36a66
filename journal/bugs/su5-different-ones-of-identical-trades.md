# SU5: Two members cancelled different ones of identical trades, and both settled

State: fixed

**How it showed.** The tester of the suspected bugs showed it. The seller named its second, and the buyer its first. Each was truly told that its request was pending.

**Cause.** Without a `CmonId`, identical trades match by their numbers.

**Fix.** `submit` warns the member that asks second, and names the trade that the other has marked. It does not cancel that one in its place, since the member has named another.

**Tests.** In `tests/test_folder.py`, `test_members_who_cancel_different_ones_of_identical_trades_are_told_so`. It fails on 0.4.0.

**Cost.** Up to 1,000 further reads. Both trades still settle if nobody acts on the warning, and two who ask at the same moment get none.
