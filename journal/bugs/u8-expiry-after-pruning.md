# U8: once f+1 validators have pruned an envelope's time, its expiry cannot be proven

State: open

**Who found it.** The developer who mended [D40](d40-retention-took-the-proofs.md). [One run of the outside check](../outside-check.md#the-tenth-run) left 42,433 fates unknown.

**How it shows.** A validator answers `unknown` for an envelope that never committed, so its member cannot safely sign it anew. It takes a retention budget, and a member that asks over two horizons late, or a nearly full disk.

**Cause.** An expiry is stated only after a search of all results in the envelope's window.

| Option | Why not |
|---|---|
| Keep the index of ids for good (on paper) | At 8 bytes an id and 40,000 envelopes a second, that is 28 GB a day outside the budget |
| Keep a filter of ids for good (on paper) | At 10 bits it is 4 GB a day, and one expiry in a hundred stays unprovable |
| Keep recent results on a full disk too | The chain then stands still for good, which was [D5](d5-retention-deadlock.md) |

No fix is possible within a budget: to deny any id of any age, a validator must keep something for each that has committed. Without `history.retention_mib`, which is the default, it does.

**Test.** `an_expiry_is_stated_however_much_has_been_pruned_since`, which is expected to fail.
