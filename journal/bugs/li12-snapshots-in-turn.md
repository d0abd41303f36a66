# LI12: one liar's snapshots, given in turn, left heights that no honest validator served

State: fixed

**Who found it.** The tester of lying validators.

**How it showed.** For 150 s the honest three reached only the liar, which gave them eight or nine true snapshots. Afterwards none served 35 to 50 heights, or the results of 69 to 117 certified payments, 3 runs of 3.

**Cause.** [LI7](li7-no-state-below-stranded-blocks.md) and [LI8](li8-interleaved-stranded-blocks.md), which had been shown only on stores.

**Fix.** Theirs. With it the same attack left nothing unserved, once without and once with an epoch's end.

**Test.** Theirs. The attack needs a patched build and three minutes, and is not in CI.
