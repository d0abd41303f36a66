# U6: `--again` sent a rejected message beside its correction

State: fixed

**How it showed.** The manual warned of it. A correction without a link, and the rejected file that was still there, both became live.

**Cause.** A retry was refused only if a later instruction had the very same terms.

**Fix.** By [the folder's rule](../folder-rule.md) it is refused if a later one is linked to it, or differs in at most two terms. An unlinked correction of three terms or more cannot be told from another trade, and stays a limit.

**Tests.** In `tests/test_folder.py`, `test_again_does_not_send_a_rejected_instruction_beside_what_may_be_its_correction`. It fails on 0.4.0.

**Cost.** A rejected trade that merely resembles a later one needs a new `TxId`.
