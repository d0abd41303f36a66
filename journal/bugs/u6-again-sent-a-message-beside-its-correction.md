# U6: `--again` sent a rejected message beside its correction

State: fixed

**How it showed.** The manual warned of it. A correction without a link, and the rejected file that was still there, both became live.

**Cause.** A retry was refused only if a later instruction had the very same terms.

**Fix.** By [the folder's rule](../folder-rule.md) it is refused if a later one is linked to it, or differs in at most two terms.

That left a correction of three terms or more, which cannot be told from another trade. A wider guess, such as the same security and counterparty, only moves the gap. So any later unlinked instruction refuses the retry,
unless their `CmonId`s differ, until the member says `--uncorrected`.

**Tests.** `test_again_does_not_send_a_rejected_instruction_beside_what_may_be_its_correction` fails on 0.4.0, and `test_again_takes_any_later_instruction_for_a_correction_until_it_is_told_otherwise` without the second rule.

**Cost.** A rejected trade that merely resembles a later one needs a new `TxId`. A busy folder needs `--uncorrected` beside `--again`.
