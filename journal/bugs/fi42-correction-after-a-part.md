# FI42: A correction of a trade that was cancelled after settling in part is sent in full

State: open

**Who found it.** The tester of the second fixes of files and the console. No fix has been tried; what follows is that report.

- Promise: N92; a correction "is refused, unless that side is cancelled". Here only 1 of 100 was cancelled, and the guide says nothing of parts.
- Trigger: the seller's correction is refused, it asks to cancel, 99 of 100 settle, the buyer cancels and corrects too. `--again`.
- Seen: one linked trade of 100 delivers 199. Both corrections were signed after the part had settled. Control: all 100 settle, and nothing more is delivered.
- Cause: bulk/folder/waivers.rs `holding` takes `done` (by reading also `lapsed`, or a standing mark) without asking whether a part has settled.

**Test.** [`fi42_correction_after_a_part.py`](../../tests/known-bugs/fi42_correction_after_a_part.py), which is expected to fail.
