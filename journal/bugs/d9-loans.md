# D9: one liar could end the loan of a snapshot that a peer was fetching

State: fixed

A source kept open the two snapshots that were asked for last, by anybody. A liar who asked for the two newest closed the deleted one that a slow download needed.

Each peer now has one loan, which only it can end. Liars could then keep a deleted file open each, so while less than twice `min_free_mib` is free, only the newest two deleted ones stay open.

Test: `a_liar_ends_no_loan_but_its_own_and_cannot_fill_the_disk`, which fails with the old rule put back. Among the seven validators that first showed it, the victim now
catches up in 13 s with the liar, and in 11 s without.

Cost: liars can hold up to f deleted snapshots on a disk that has the room. On one that has not, they can still end an old loan.

**Review.** Only read. Nothing was found.
