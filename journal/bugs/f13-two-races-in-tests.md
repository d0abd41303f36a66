# F13: two tests depended on who won a race

State: fixed

**How it showed.** CI failed because no log of the small `lying-servers` said that a peer had sent something false, not even when it ran alone. In the next run, a test's `govern raise-protocol 3` got `unsupported_protocol`.

**Cause.** The small chain is so short that a validator with an empty disk often replayed it before it had asked anybody for a snapshot. When it did ask, the nearest peer could serve all ten chunks, and a liar's change mostly hit a piece's id, after which nobody reads the piece.
In six runs, 10 of 21 downloads were overtaken by the replay.

Validators declare the next version a moment after their start, and the ledger rightly refuses the raise until all have. The manual says to wait for that, and the tests of files and folders did not.

**Fix.** The small `lying-servers` runs as before, with all its checks, but the demand that a lie be caught has moved to a new scenario. In `slow-replay` each source gets chunks of its own, out of 200,000 accounts, and the victim loses its disk five times, and executes slowly for the last four.
The liar also flips one bit in a third of the pieces. Of 20 runs on busy cores all passed, each caught at least two false parts, and 15 caught false history. No run is sure to meet the latter, as none was before.
A run needs 0.6 cores: with ten of them on about three, 16 of 20 missed their limits, without a violation, as in [F4](f4-tests-that-failed-by-chance.md).
The tests wait until all are ready, in `raise_the_protocol`.

| Option | Why not |
|---|---|
| A slow executor for the whole run | The victim then took snapshot after snapshot, and only four of eight runs caught false history |
| Change the small `lying-servers` itself | It then met false history in fewer than half of its runs, and no other small run does |
| Three losses, with a slow executor around one or two | One and two of 20 runs caught no lie |
| Let peers prune, so that only a snapshot helps (on paper) | The lab's checker must then keep up with them, which has [failed by chance](f4-tests-that-failed-by-chance.md) too |
