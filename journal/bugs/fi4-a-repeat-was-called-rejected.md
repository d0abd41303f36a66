# FI4: A repeated instruction was advised as rejected while it was matched

State: fixed

**How it showed.** The tester of the connectors found it. An instruction was sent again after the date in its id. Its member was told `Mtchd`, then `Rjctd LATE`, and then that it had settled.

**Cause.** Advices hid a repeat only if it failed as `duplicate_instruction`.

**Fix.** They hide any failure of an instruction if an earlier one with its trade, members, reference and revision was kept.

**Tests.** In `tests/test_folder.py`, `test_a_late_repeat_of_a_matched_instruction_is_not_advised_as_rejected`. It fails on 0.4.0.

**Cost.** None.
