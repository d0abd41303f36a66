# SU14: Nets take up to 2.8 times their work on disk, not twice

State: fixed

**Who found it.** The tester of suspected faults.

- **Class:** other broken promise, small. **Promise:** at most "twice `work_per_day`" (operating.md#what-one-party-can-cost; P8).
- **Trigger and seen:** a venue's 100,000 books, each a net of its own, cost 6.4 million work and take 17.7 MB once due. Their lapsing was not measured. Among one member's 30 accounts it was 1.7 times (1 run). **Control:** one net, 0.5.
- **Cause:** protocol/src/work.rs:32 has no room for events. **Fix:** charge for opening a net, or correct the table.

**Attempt.** A new run had 6.4 MB of work, 3.1 MB of blocks and 14.7 MB of results. Twice the work would be 12.8 MB.

| Option | |
|---|---|
| Charge more for a `book` | Work is a rule of the ledger, so it takes a new protocol |
| Compress the results | Whole files came to 10.3 MB under zlib's first level, which leaves 2.09 times the work |
| Compress the blocks too | 1.87 times, but a net that lapses has two more events like those of falling due. It also takes a new format, which 0.4.0 could not go back to |
| Keep no `due` events | They are certified, and members and settlers need them |

**Fix.** Under protocol 3 each obligation that a transaction opens costs its payer 512 more work, after the block and never beyond its quota. Under protocol 2, allow a venue three times its work, and more if its nets lapse.

**Test.** `nets_that_fall_due_and_lapse_take_less_than_twice_their_work_in_history`, which counts the bytes of the envelopes and of all their results. It replaces a script that measured the files of a validator, and did not wait for the lapse.
