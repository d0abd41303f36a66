# EX32: Behind a pool, an exporter that froze in its folds is not ended

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** With four of twelve sessions free, the successor stood still for 300 s.

**Cause.** Folds had no turn. The successor's eight waited for the frozen ones and took every free session, so none was left to end those.

**Fix.** Folds belong to a turn too. The successor waits for them in the one session that takes the turn. A fold whose turn is over does nothing, since the new owner folds.

**Test.** `test_one_that_has_frozen_in_its_folds_is_ended_with_two_sessions_to_spare` in `tests/test_export_neighbours.py`.

**Cost.** A successor waits for the folds that are under way.
