# K13: a thief could fill a member's quota of instructions for good

State: fixed

**How it showed.** Instructions that were valid for ever still filled the quota ten years after they had settled or been cancelled.

**Cause.** The time for which the ledger remembers an ended instruction had no upper bound.

**Fix.** That time is the date in the trade's id, or else the validity. If it is more than 31 days ahead, the outcome is `too_far_ahead`. An instruction with a
dated id may still wait for longer, since its member can cancel it. To forget an instruction sooner than it can be repeated would have brought back [L10](l10-settled-twice.md).

**Tests.** `a_thief_cannot_fill_a_quota_of_instructions_for_good`, which was an expected failure. It is rewritten, because its first step is now refused.

**Cost.** A new outcome. A thief can still take a quota's room for up to 31 days, and the governors can raise it meanwhile.

**Review.** The test fails with the bound taken out. An instruction that waits for ever frees its room when it is cancelled after its date. No test or example that is run has a
fixed date which could come to matter.
