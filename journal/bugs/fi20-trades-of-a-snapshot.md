# FI20: trades that were matched in an export's snapshot get no status, and no answer to a cancellation

State: fixed

**Found by** the tester of the files.

**How it showed.** A cancellation by both members was told by no message. The last 400 shares of 1,000 were confirmed as a whole settlement.

**Cause.** Advices began at the instruction's row, and a snapshot has no instruction that has matched.

**Fix.** The export notes what each obligation was at its opening, and the migration works that out for earlier exports. Such a trade is advised from its obligation, byte for byte as from the genesis. A folder records
it under the obligation's id, so it can change between the two kinds of export.

The ledger keeps only what remains of an obligation. So no snapshot says whether one that is due has settled in part, or which instructions a net holds, and to write `PARC` would be a guess. There the command refuses, as for [FI8](fi8-advices-skip-a-gap.md).
The tester's case has such a part, so it now ends in that refusal.

**Tests.** `test_the_trades_in_a_snapshot_get_the_same_advices` and `test_advices_refuse_a_snapshot_that_hides_parts_nets_or_requests`, which fail on 0.4.0, and `test_a_migration_finds_what_each_obligation_was_at_the_opening`.

**Cost.** Two columns in format 12. The refusal also meets an obligation that had not in fact settled in part, and a net of bookings alone.
A folder of 0.4.0 that changes to such an export may be told the status of an open trade once more.
