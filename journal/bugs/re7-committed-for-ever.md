# RE7: After a snapshot, a validator can say `committed` for ever to a client that keeps asking

State: open

**Who found it.** The tester of the clients' record. No fix has been tried; what follows is that report.

- **Class:** no verdict (minor: an HTTP client of one validator, which must have had its receipt just at the cut).
- **Promise:** old 17 and wire.md#http (`wait=certified`), old 61. The validator is healthy, and serves that very block with its proof.
- **Trigger:** it is cut off between a block's commit and its certificate, and comes back by a snapshot. The script uses `execute_on = "commit"` to widen that gap, and a small retention budget on the peers.
- **Seen** (2 of 2 runs with pruning peers; not in one where it could replay first): waiting clients still got `committed` at height 88, 30 s after it was healthy and had certified 961. **Control** (no retention, so it replays): all get their results.
- **Cause:** `node/src/certification.rs`, `executed`, clears the window without setting those blocks' `proof`. The ticket keeps its `Place` for as long as anybody asks (`admission/tickets.rs`), `search` prefers that to the store, and `history::proof` waits on it for ever.
- **Fix:** at a restore, forget the places that have no proof, or let `proof` go to the store once `certified` has passed the height.

**Test.** [`re7_committed_for_ever.py`](../../tests/known-bugs/re7_committed_for_ever.py), which is expected to fail.
