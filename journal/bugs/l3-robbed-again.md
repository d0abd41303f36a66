# L3: a member that followed the runbook after a theft was robbed again

State: fixed

**How it showed.** A thief left an instruction without a hold, or a mandate for its own venue. A debtor paid 50,000,000 during the
suspension, and an accomplice took all of it in the block that reinstated the member.

**Cause.** A suspended party could do nothing, not even what can only protect it. So the runbook had it cancel after the
reinstatement, which is a race that the accomplice wins.

**Fix.** A suspended member can `cancel`, `revoke_mandate` and `freeze` if its recovery key signs as well
(`Registry::consent_to_protect`). [The runbook](../../docs/reference/ledger.md#after-a-theft) does that before the reinstatement, and now names
the mandates.

**Tests.** The three of `crates/state/tests/state/theft.rs`. All failed before the fix.

**Cost.** A rule of the ledger has changed. Nothing in speed.

**What failed.** Nothing failed. We considered letting a rotation by the recovery key void all that the old key had left. That
would also void the honest instructions of a member that has merely lost its key, and it still needs their holds released one by
one.

**Review.** `model.rs` has the three remedies from the page on the ledger, and found no difference. The runbook did not say that a thief can lift the limits of a mandate
which the member wants to keep, and now does. A member that has named no recovery key still has no remedy while it is suspended.
