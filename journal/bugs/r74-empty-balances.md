# R74: An empty or cut-off `balances.csv` founded a network

State: fixed

**How it showed.** `genesis assemble` took an empty file, and made a genesis with no accounts. It also took one that stopped inside its last amount, and an `assets.csv` that stopped inside `18` decimals.

**Cause.** No rows is a valid file to the reader, and so is a last line without its end.

**Fix.** `assemble` refuses balances without rows if there is any member, and either file if it stops in a cell that could go on. Each line of `parties.csv` is signed, so a cut in it was refused already.

**Tests.** Four more cases in `a_bad_input_is_named`, which fails with release 0.3.0.

**Cost.** None for a network that exists. The rule is not in the validator's reader or in `genesis show`, because a genesis names its file by hash, and that file can never be mended.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#misread-files-and-files-that-have-begun).
