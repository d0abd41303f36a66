# EX35: `--once` beside a running exporter does not end over a slow line

State: fixed

**Found by** the tester of the export's fixes.

**How it showed.** With a round trip of 100 ms it had not ended after 150 s.

**Cause.** Each retry asked for the present height anew, and the follower took the turn back before that was written.

**Fix.** The goal is set once.

**Test.** `test_once_keeps_its_goal_when_it_has_lost_its_turn` in `tests/test_export_neighbours.py`.

**Cost.** None.
