# SU5: Two members cancelled different ones of identical trades, and both settled

State: fixed

**How it showed.** The tester of the suspected bugs showed it. The seller named its second, and the buyer its first. Each was truly told that its request was pending.

**Cause.** Without a `CmonId`, identical trades match by their numbers.

**Fix.** `submit` refuses the request of the member that asks second, and names the trade that the other has marked. It does not cancel that one in its place, since the member has named another.
At first it only warned. A back office reads messages and exit statuses, and so saw `PdgCxl` and 0.

**Tests.** In `tests/test_folder.py`, `test_members_who_cancel_different_ones_of_identical_trades_are_told_so`. It fails with the warning alone.

**Cost.** One read for each identical trade. Both trades still settle if nobody acts on the rejection. Two who ask at the same moment learn of it only by `CxlReqd`.
