# EX2: With a clearing house, `entitlements` takes quadratic time

State: fixed

**Found by** the tester of the export.

**How it showed.** With 100,000 trades through a clearing house, `entitlements` was still in its one query after 380 s.

**Cause.** `obligation_trades` found a net's trades by the index on one account, so each net read all that the house ever had. Its second half let the planner pair every seller of a net with every buyer.

**Fix.** An index of matched `book`s on all that names a net. Each second side of a dated trade finds its first by one look-up in a new index. The same case takes 4 s on four shared cores.

**Test.** `test_a_clearing_houses_trades_are_not_read_again_for_each_of_its_nets` in `tests/test_export_contents.py`, which counts the rows that the server reads.

**Cost.** One more index entry for each matched `book`. The migration builds both indexes.
