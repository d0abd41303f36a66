# R75: A linked group settled by half, with status 0

State: fixed

**How it showed.** A file linked a `receive` to a `deliver`, as the ledger's page advised for netting. The first matched and settled. The second stayed `pending`.

**Cause.** Only a failure undoes a group, and `pending` is none.

**Fix.** `submit` refuses a new file, and `sign` refuses to sign a draft, if a group ties an instruction or a motion to anything else that moves assets. A `cancel` can still be linked to an instruction. The ledger's page now advises transfers and trades, and the Python guide and Java's `linkedToNext` say what a link does not do.

**Tests.** `no_instruction_is_linked_to_anything_else_that_moves_assets` and `a_swap_that_could_settle_by_half_is_not_signed`. Each fails with the rule taken out.

**Cost.** Funding an account and instructing from it are now two unlinked rows, which still keep their order.

**Options.** The ledger cannot refuse such a group under protocol 1, whose history may hold some. The SDKs still sign one, since a program sees each outcome, and may mean it.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#exit-statuses-shared-results-linked-groups-and-a-lower-f).
