# OP1: after going back to 0.3.0, the validators that stopped first never rejoined

State: fixed

**Who found it.** The tester of the operator's tools, and that of the core, as CO1.

**How it showed.** With stops 2 s apart, 8 runs of 8 left a validator at `waiting for block N`, blaming every honest peer for `invalid_block`.

**Cause.** Deputies and the new election make blocks that 0.3.0 calls invalid, and it holds fetched blocks to its own election too.

**Fix.** Release 0.3.1, which is `deploy/release-0.3.1.patch` on 0.3.0, asks of a block with a QC only that it is well formed, as later releases do. To bring the old election back under protocol 1 would not have helped with blocks that are already written.

**Test.** It was `tests/test_going_back.py`. Release 0.5.0 withdrew the way back, with that test and the patch, because it led to a release that loses data.
