# U8: once f+1 validators have pruned an envelope's time, its expiry cannot be proven

State: fixed for turns, and a limit for other envelopes

**Who found it.** The developer who mended [D40](d40-retention-took-the-proofs.md). [One run of the outside check](../outside-check.md#the-tenth-run) left 42,433 fates unknown.

**How it shows.** A validator answers `unknown` for an envelope that never committed, so its member cannot safely sign it anew. It takes a retention budget, and a member that asks over two horizons late, or a nearly full disk.

**Cause.** An expiry is stated only after a search of all results in the envelope's window.

| Option | Why not |
|---|---|
| Keep the index of ids for good (on paper) | At 8 bytes an id and 40,000 envelopes a second, that is 28 GB a day outside the budget |
| Keep a filter of ids for good (on paper) | At 10 bits it is 4 GB a day, and one expiry in a hundred stays unprovable |
| Keep recent results on a full disk too | The chain then stands still for good, which was [D5](d5-retention-deadlock.md) |

No fix is possible within a budget: to deny any id of any age, a validator must keep something for each that has committed. Without `history.retention_mib`, which is the default, it does.

**A second reader's verdict: it is a limit, of what validators can say about a plain envelope.** That reader wrote neither the argument nor the fix.
The argument holds as a count. A validator that denies every id which never committed, and none that did, can tell any two sets of committed ids apart, so its state grows with each id. These attempts do not get round that.

| Attempt | Why it fails |
|---|---|
| Sign the statements when the envelope expires, and keep those | Validators may never have seen the envelope, and anybody can make them keep any number |
| Keep a root over each block's sorted ids | It is small, but a proof of absence needs the neighbouring ids, which are what was pruned |
| Keep the time of each payer's last committed envelope | It proves an expiry only for a payer that has sent nothing since |
| Keep one hash for each payer, over the ids that it has paid for | It fits any budget, but helps only a sender that knows all its other envelopes, in order. That is a series, which `turn` offers |

"Cannot be proven" is too wide in one respect. Validators keep the checkpoints of what they prune, so whoever kept all blocks of the envelope's window can show that it is in none. No command does that today.
A sender that must not depend on history uses `turn`, or `once` for up to 31 days.

**Turns need no such proof.** A head that is proven at a time beyond the envelope's expiry shows whether the turn has run. So files, folders and outboxes are not affected under protocol 3: `test_after_pruning_the_head_says_whether_a_turn_has_run`. What is left concerns other envelopes.

**Test.** `no_expiry_is_stated_once_the_envelopes_time_has_been_pruned` shows that the validator then says `unknown`, and nothing false.
