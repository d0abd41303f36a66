# ST2: A flipped bit before the last segment can stop a validator

State: fixed

**Who found it.** The tester of storage.

**How it showed.** One bit flipped in the proof of an epoch, in the segment before the last. The validator exited two segments later, and at every start. Damage in any record that had been alive at the last
roll refused a start, even if it had long been superseded.

**Cause.** A lingering record was copied forward by reading it from the disk. And a start could not tell what a damaged record had been, so it had to fear that it was the safety state.

**Fix.** Live records stay in memory, and are written again from there. An opening now carries the label of each record that it lists, so a start reads only those that still matter. It takes a damaged proof from
beside the key, and goes on without damaged evidence.

**Options.** Skipping every damaged record needs no labels, and rule 6 treats every disk as old. But the store would then lose a block that the validator had voted for without anybody knowing, which its tests rightly forbid.
A record of a new kind for the labels would have shut out release 0.4.0. They follow the opening in the same frame instead, where it does not look.

**Tests.** `a_damaged_proof_of_an_epoch_stops_neither_a_running_validator_nor_its_start` and `a_damaged_record_that_the_last_segment_has_superseded_does_not_stop_a_start`.

**Cost.** Some bytes for each live record in each opening. The bodies of blocks and batches are shared with consensus.

**What is left.** A start is still refused if the damaged record is the current safety state, the last commit, or a block or batch that may yet commit, or if an earlier release began the last segment.
