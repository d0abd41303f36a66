# FI130: Three ways to pay a bulk file twice in spite of its series

State: fixed

**Who found it.** A tester, on real processes, before any release had turns.

| How it showed | Cause | The fix |
|---|---|---|
| A file with a `file` row was paid under protocol 2, and its copy again after the raise | Its reference exempted it from the local comparison, although the ledger had never seen that reference | Every new file is compared with those that were sent without turns |
| A paid file was given a `file` row, as the warning advises, and was paid again | The reference named another series | Such a file is also compared with the series of its first row |
| A thief's turn repeated a paid row so that it failed. After `recover`, `--again` paid it | A row's latest entry counted | A later entry counts only if the one before has failed |

The same tester showed false advice. A new journal took any proven head, so one validator's old "no such series" made a lost journal seem whole, and a run that then stalled called paid rows unsent. Every run now reads the head at the present height.

**Tests.** `test_a_file_with_a_reference_that_was_paid_before_the_raise_is_known_after_it`, `test_a_paid_file_that_is_given_a_reference_is_still_known` and `test_a_turn_that_repeats_a_paid_row_so_that_it_fails_does_not_undo_its_result`.
