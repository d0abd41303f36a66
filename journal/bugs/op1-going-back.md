# OP1: After going back to 0.3.0, the validators that stopped first never rejoin

State: open

**Who found it.** The tester of the operator's tools. No fix has been tried; what follows is that report.

- **Class:** crash or hang.
- **Promise:** "Until then all can go back to 0.3.0 together, on the same data", and a release "writes only what the release before it can read"
  (upgrading.md#from-release-030, #what-stays-compatible; N116). Also P6.
- **Trigger:** plain use. Under protocol 1, all stop and start 0.3.0, but not in the same instant. Half a second between two stops is enough.
- **Seen:** up to f validators stay at `starting: … waiting for block N`, and name every honest peer a suspect (`invalid_block`). The network has no
  fault to spare, and with one more validator stopped no payment settles (exit 6). With stops 2 s apart: 8 of 8, the longest watched for 200 s. With random gaps under 1 s: 3 of 4
  among 4 validators, and 3 of 4 among 7 (once two were stuck).
  A restart does not help, and an empty folder then waits for block 1. Even after a peer's snapshot it waited for the next block, for the 30 s watched.
  What helped was that snapshot and then a restart, or upgrading all again.
- **Control:** the same stop, and 0.4.0 again: all are healthy at once. Going back after one simultaneous stop: 7 of 7 healthy.
- **Cause:** under protocol 1, 0.4.0 makes blocks that 0.3.0 calls invalid: a deputy is the author as soon as the first validator stops, and the schedule
  follows the new election (`crates/protocol/src/validity.rs:58,83`, `leader_election.rs`). 0.3.0 holds every *fetched* block to its own election
  (9f4fade: `crates/consensus/src/steps/catch_up.rs:230`, `crates/protocol/src/validity.rs:69`). Only the way forward was made tolerant.
- **Fix:** keep 0.3.0's election, without deputies, while the protocol is 1. Or release a 0.3.1 with `is_well_formed_child`, and name it as the way back.
  **Elsewhere:** by the same code, an observer or a restored folder on 0.3.0 cannot replay those blocks either.

**Test.** [`op1_going_back.py`](../../tests/known-bugs/op1_going_back.py), which is expected to fail.
