# K12: an envelope that execution dropped stayed pending

State: fixed

**How it showed.** By reading: an envelope beyond its payer's overdraft, or whose payer has left the ledger, gets no result. Nor does one that is too far ahead of its block's time. Its validator said `pending` until the expiry, and took it no second time.

**Cause.** A pending mark ended only with a result or the expiry.

**Fix.** `node/src/admission/tickets.rs` notes which batch of the own lane carries each envelope. When the state has passed that batch, by a block or by a snapshot, the mark ends, whatever the reason, and whoever waits is told `unknown`.
Admission also goes by block time now: it refuses an envelope whose expiry a committed block has passed, and one that is over 5 s beyond the horizon of the blocks being made.

**Tests.** `an_envelope_that_execution_drops_is_no_longer_pending_and_its_sender_is_told`, which failed before, and `what_blocks_that_are_dated_too_early_would_drop_is_not_taken`. No test has a snapshot skip a pending batch.

**Cost.** Just after a long outage the last block is old, so an envelope with a long life may get `catching_up` until a new one commits.

**Review.** The marks were read across forks of the own lane, epochs and snapshots, and none was found that lasts. The rule for dates is now one with [K5](k5-slow-clocks.md)'s.
