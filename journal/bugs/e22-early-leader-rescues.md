# E22: a leader that proposed early rescued envelopes which its parent block had ordered

State: fixed

**How it showed.** A healthy chain rescued one envelope in a hundred needlessly. In a trace of `lose-a-third`, members whose homes were alive left them 1.4 s after the crash, and waited up to 2.3 s.

**Cause.** Each such rescue came from the leader of the next block. One that proposes before it has voted for the parent logs its own block's batches before the parent's. The holds went by each lane's
highest sequence, so they took the parent's batches for seen, and its envelopes for left out.

After a crash that did harm. Since [E20](e20-standbys-in-lumps.md) the lead's older envelopes follow a rescue. They had waited for a deputy, so their block was late, and with a second lead that convicted the home.
The client then drew its leads by lot, a third of them dead, and took up to 1.1 s to give up each.

**Fix.** A lane counts as seen only up to its first gap. In `forecast --members --validators 31 --seconds 8`, with the seeds 1 to 4, the column of copies fell from 10 to 0 for `healthy`, and from 30 to 8 for `false-certifier`.

**Test.** `an_early_leaders_own_block_overtakes_nothing_that_its_parent_orders`.

**Cost.** An early leader rescues only once it has logged the parent's batches too.
