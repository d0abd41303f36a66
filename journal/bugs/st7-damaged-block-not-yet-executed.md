# ST7: A damaged block that is yet to be executed is not fetched again

State: fixed

**Who found it.** The tester of storage and the operator's tools.

**How it showed.** A validator whose execution lagged was killed, and a bit flipped in a batch that it had not executed. It stayed at `waiting for block 8`, while all its peers held that block.

**Cause.** The filler saw gaps only below the last whole height, and consensus fetches only above its root.

**Fix.** The filler fetches such blocks by id, as it does [stranded ones](li8-interleaved-stranded-blocks.md), and hands them to execution. That needs no certificate, which may be waiting for this very validator.
Once executed, they are a gap like any other.

**Test.** `a_damaged_block_that_is_yet_to_be_executed_is_fetched_again`.

**Cost.** None. It takes a peer of release 0.4.1 or later.
