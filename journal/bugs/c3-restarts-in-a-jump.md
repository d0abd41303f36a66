# C3: restarts during a jump of all clocks stop payments for as long as the jump was

State: fixed

**How it showed.** All four clocks were a day fast for 5 s, and two validators restarted meanwhile. Block time was then a day
ahead, no payment settled, and all called themselves healthy.

**Cause.** A validator that started believed its system clock, and more than f votes for a block converted the others.

**Fix.** Only a QC converts a validator. It notes the offset of its time from the machine's clock since boot in the file `CLOCK`,
so a restart of its process is no more evidence than a pause. While block time is ahead of the clock, health fails and envelopes
are refused with `clock`. A quorum whose machines boot during the jump, or that follows one which lasts ten
minutes, has nothing to tell it from a true correction. For that the governors have [a way out](#the-way-out).

**Tests.** `votes_that_are_no_quorum_are_no_evidence_for_a_jump` replaces the transcript that demanded the opposite.
`payments_settle_although_half_restarted_while_all_clocks_were_fast`,
`block_time_is_right_although_all_restarted_while_all_clocks_were_fast` and
`a_validator_says_so_while_block_time_is_ahead_of_its_clock` are in `crates/node/tests/clocks`. All four failed before their
fixes.

**Cost.** To confirm a true correction of more than ten minutes, a quorum must restart without its `CLOCK` files. A restart begins
the ten minutes anew.

**Review.** The replaced transcript demanded the bug itself, and its successor plays the same messages. By reading, and not run: a
block that a liar dates at the edge of the skew can make a validator whose clock is slower than the voters' believe a jump, since
it would otherwise refuse the chain.

## The way out

Block time cannot be lowered: a proven expiry would become untrue, and an envelope whose id has been forgotten could settle again. So the decision `set_clock` puts an offset
into the next epoch's record, and everybody adds it to its clock. Nothing in execution reads it. The record was chosen because every reader already verifies and remembers records,
and cannot verify a checkpoint without having its epoch's offset. A record without an offset keeps its bytes and its id.

| What could go wrong | Why it does not, or what is left |
|---|---|
| An expiry that was proven, an id that was forgotten, an instruction's date, a day's quota | They go by block time, which still only rises |
| The decision itself is refused with `clock` | Admission goes by the last block's time if that is later. The command dates it by a proven checkpoint |
| The epoch's notice of a second takes minutes, at a millisecond a block | An epoch that raises the offset has no notice. A validator that leaves in the same epoch has no time to drain its lane |
| Validators that still keep to the false time add the offset to it | It is added to the system clock before a jump is judged, so for them the jump vanishes |
| A quorum's clocks are still fast | They would be ahead twice over, [at once](l12-doubted-offset.md). The runbook has clocks put right first, and a second decision mends it |
| A restart, or a snapshot | The offset comes with the epoch's proof, without which no block of the epoch is taken |
| A liar gives a client an offset | It takes a quorum's certificate. Retired keys can deceive a client that has not seen their epoch end, as in everything else |
| A client has not seen the epoch | Its envelope has expired and is refused, upon which it asks for epochs. If the offset was lowered, its envelope can commit later than its lifetime says, and is unknown until then |
| Passes | They go by the system clocks at both ends, as before |
| A mistyped offset | The command refuses one that is more than an hour beyond the chain. The ledger cannot know true time, and allows two centuries |

**Tests.** `the_governors_have_a_way_out_of_a_jump_that_all_believed` replaces the expected failure, which demanded what no validator can know. It makes the same jump, once with block time
standing still after a restart, and once without a restart. `test_the_governors_get_out_of_a_block_time_that_is_ahead_of_every_clock` follows the runbook, and
`test_a_client_dates_its_envelopes_by_the_clock_that_the_governors_have_set` is Python's and Java's. The first fails if ordering ignores the offset. The simulator does not draw the decision.

**Cost.** Until the governors give the offset back, which stops block time for as long, every date on the ledger is ahead of the calendar. Governors can now move block time ahead, and so end
instructions and mandates early, and begin a new day for the limits. An envelope that is refused for a date which is good by its client's clock costs one more request. A client of one's own must learn a further field once the decision has been used.

**Review.** The replacement is as strict as the aim, which was a tested way out that applies nothing twice and leaves every proven expiry true. The old test asked validators to tell a day's false
jump from a day's outage, with the same disks and the same clocks, which none can. The new one makes the same jump, and checks a settled envelope, a proven expiry, the balance and a restart. It offers the
settled one again only through the API, and not by a liar's lane. That rests on execution's rule of dates, which has not changed.

The simulator was patched for a trial to change the offset in most epochs, up and down. By up to 2 s or a minute, 200 seeds of each passed. By up to a day, 13 of 200 stalled, which is
[L12](l12-doubted-offset.md). That page has the test for both ends of the offset, with a validator that sleeps through each decision or loses its disk. By reading only: no client calls an envelope expired
by its clock, and nothing about passes reads the offset. By hand, the command line paid with an empty memory, and finished drafts from before and after a change rightly. Fast clocks at the time of the decision were not run. **Lowering the offset by more than an envelope's life still stops payments,** for as long as was taken off.
Blocks go on, and the governors can end it by a further decision.
