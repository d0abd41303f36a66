# EX10: An export that began from a snapshot lacks the references of earlier instructions

State: fixed

**Found by** the tester of the export.

**How it showed.** `pending_instructions` showed ORD-0001 from before the opening. Once it settled, its lines in `statement` had no reference, and the reference was nowhere in the database.

**Cause.** The view `settlements` looked for the first side among the transactions alone, and the row of a pending instruction is deleted when it ends.

**Fix.** The table `opening_instructions` keeps those of the snapshot, and the view looks there too. To copy the reference into the second side's row would have made every matched trade's row longer, for the sake of a few.

**Test.** `test_an_instruction_from_before_a_snapshot_keeps_its_reference` in `tests/test_export_contents.py`.

**Cost.** A small table. The migration fills it with those that are still pending. A reference that an earlier release has already deleted comes back only in a new export.
