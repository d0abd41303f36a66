# SU9: A settlement time with an offset is advised as the day before

State: open

**Who found it.** The tester of suspected faults. No fix has been tried; what follows is that report.

**Cause.** `outgoing/xml.rs` writes the date in UTC.

**Test.** [`su9_date_with_an_offset.py`](../../tests/known-bugs/su9_date_with_an_offset.py), which is expected to fail.
