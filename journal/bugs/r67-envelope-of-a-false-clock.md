# R67: The guide's way out of a deceived bulk run could pay rows twice

State: fixed

**How it showed.** Retired keys showed `tallyrun submit` a false epoch whose clock was a day ahead, and it signed an envelope that expired a day later. Whoever kept that envelope could have it settled then.
The guide said that an envelope lives for a minute, and to pay the unpaid rows from a new file after that. Nothing showed the true expiry. We saw the envelope signed, and did not wait the day.

**Cause.** An expiry goes by the clock of the latest epoch that the client believes. The guide also looked at the last envelope alone, although a deceived run's earlier ones may be alive too.

**Fix.** The refusal names the latest expiry in the journal, and [the guide](../../docs/connect/files.md) says to wait for that.

**Test.** `test_a_bulk_file_that_cannot_go_on_says_how_long_its_envelopes_can_settle`, which failed before.

**Cost.** None.

**Review.** The test was run again, and so were the guide's steps up to the new file. A row could still be paid twice, by a run that took the old file up again ([R69](r69-old-file-goes-on.md)).
By reading, a replaced key can be put back, the export may lag, and a row's reference is by default only its number. The guide now says all three. The search of the export was not run.
