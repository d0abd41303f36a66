# A last search of the validator for forks, lost data and wrong answers

It was made at f30f2c2, by somebody who had seen none of the fixes being made. It found no new way to a fork, to lost data or to a wrong answer.

**Run.** Six fixes were attacked with tests that were not kept, and their pages say how: [C21](bugs/c21-hundred-recover-late.md)'s turns, [C26](bugs/c26-request-put-off.md), [C28](bugs/c28-back-and-then-ahead.md),
[C37](bugs/c37-forks-at-the-end-of-a-run.md), [D23](bugs/d23-no-start-after-an-epoch-on-a-full-disk.md) and [O23](bugs/o23-unknown-after-a-long-catch-up.md).

**Found.**

- [C29](bugs/c29-restart-in-a-step-back.md) is a hole in C28. It could stop payments, and lose none.
- [C38](bugs/c38-second-chain-past-its-end.md) is the part of [C15](bugs/c15-whole-machines.md) that could be mended. That a second chain can begin at all cannot be, and we found no gap in the argument for that.

**Only read.** Most of the product's changes since 87363c8, and the present code of:

| Area | With these in mind |
|---|---|
| The rules of safety, the start, the end of an epoch, and the proofs beside the key | a crash between the log's proof and the key's, and a restart at the end of an epoch |
| The store's logs, their salvage, the index of envelopes, and history that is filled in or computed again | a statement of expiry over a damaged, pruned or skipped height, and a full disk during a repair |
| Fetching, keeping and loading snapshots | a snapshot above an old or a false chain |
| The ids that have been seen, and blocks that are undone | an envelope that settles twice after a jump of time |
| What the API says of envelopes, accounts, notices and blocks | an answer while the validator falls behind |

**Not looked at.** The ledger's rules apart from changes of epoch, the parallel executor, the format of snapshots, the audit, QUIC, the clients and the export. The changes from 732dbe8 to 87363c8 were read only
where they lie in the code above. No crash or damage was injected for this search, and no network had more than ten validators.
