# CO11: a copy with results beyond its chain made its validator exit at each start

State: fixed

**Who found it.** The tester of the fixes of the core and the settler.

**How it showed.** All were restored from copies that were taken under load. One said that executing a height again gave other results.

**Cause.** Results can reach the disk before their block's commit, and the restored network made another block there.

**Fix.** `audit --backup` refuses such a copy. To drop those results at a start would delete the only sign of a block that has committed.

**Test.** `tests/test_backups.py`.
