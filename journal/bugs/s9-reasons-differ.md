# S9: The reason for a fail differs between a member's export and the whole, and overlooks holds

State: fixed

**Who found it.** The tester of suspected faults.

**How it showed.** An unfunded payment was `CLAC` from a member's part and `CMON` from the whole. A seller whose shares were on hold got no `LACK`.

**Cause.** Advices took one reason from the view, and worked out a second by rules of their own.

**Fix.** They take all from `Client::fails`, as the command line does, so the export's part no longer matters.

**Tests.** `tests/test_reasons.py` has one table of 14 cases for the command line, the advices from a part and from the whole, the view and the console. The advices fail it without the fix.

**Cost.** A run with fails reads both accounts of each, and the member's due obligations. If it cannot, it writes nothing.
