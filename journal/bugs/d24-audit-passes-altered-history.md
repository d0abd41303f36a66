# D24: `tallyrun audit` passed a folder whose batches or results were not those that the hashes name

State: fixed

**How it showed.** A review copied a data folder through the store, so that every checksum was right, and altered one height on the way. The audit found no fault if it had removed the
results of a height that is replayed, or added bytes to a batch there. Below the snapshot it could remove a block's batches altogether, and the audit said that those heights "match their hashes".
A fault of memory before a write can do the same, and so can whoever hands an auditor a copy. Clients and peers would have refused what such a validator served.

**Cause.** The replay compared only the stored checkpoint with its own, and nothing compared a block's batches with its cut.

**Fix.** At every height the batches must lead from the parent's cut to the block's, in order. At a replayed height the stored results and notices must equal the replay's.

**Tests.** `an_audit_finds_batches_and_results_that_are_not_those_which_the_hashes_name`. Four of its six alterations went unnoticed before the fix.

**Cost.** The audit reads each block once more. At the lowest height of a range, whose parent is not held, it cannot tell whether the first batches of a lane are missing.

**Review.** A repeated batch, an emptied batch, a repeated result and a shifted index were each found, above and below the snapshot. By reading: a new epoch begins at the closing block's cut, so a sound
chain is not blamed there. The test passed 20 times on two busy cores.
