# EX10: An export that began from a snapshot lacks the references of earlier instructions

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** wrong answer. **Promise:** "In a matched trade each side sees its own reference".
- **Trigger and seen:** `pending_instructions` shows ORD-0001 from before the opening. When it settles, its lines in `statement` have NULL, and the reference is nowhere in the database. 2 of 2. **Control** (from the genesis): it is there.
- **Cause:** views.sql:54-59 looks only in `written_transactions`, and the open row is deleted. **Fix:** write the first side's reference, which its ending has, into the second's row. semt.017 reads the same column.

**Test.** [`ex10_reference_after_a_snapshot.py`](../../tests/known-bugs/ex10_reference_after_a_snapshot.py), which is expected to fail.
