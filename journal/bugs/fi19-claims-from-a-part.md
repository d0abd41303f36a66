# FI19 = EX15: a member's own export loses, shrinks or invents claims on a dividend

State: fixed

**Found by** the tester of the files, and by the tester of the export.

**How it showed.** A trade settled after the record time. The whole export gave the buyer a claim of 1,000.00. Its own gave none, and had it pay 300.00 for a later trade.

**Cause.** What had been delivered since the record time was taken from the postings of the account with the lower id. A member's part has only its own.
`entitlements` also opened the export in a way of its own, in which two queries could see different heights.

**Fix.** Either side's postings serve. `Database::read` is the one way to open an export: it gives whose part that is, and where it begins and ends, and checks the end against the network,
which `iso advices` did not. `entitlements` says so if its files are of one member's part. The other queries of `leg_postings` ask only for the member's own accounts.

**Tests.** In `tests/test_partial_exports.py`, `test_claims_are_the_same_from_every_export_that_covers_the_record_time` and `test_no_command_reads_an_export_that_ends_in_another_history`. Both fail on 0.4.0.

**Cost.** `iso advices` needs a validator that can prove the export's last block.
