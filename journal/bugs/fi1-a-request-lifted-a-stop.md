# FI1: A request to cancel lifted the member's stop

State: fixed

**How it showed.** The tester of the connectors found it. A desk stopped a wrong trade, and its back office then sent a sese.020. 900,000.00 USD were paid within seconds.

**Cause.** A side has one mark. The folder always sent `waived`, which replaces `stopped`. So did `tallyrun waive` and a `waive` row.

**Fix.** f+1 validators must agree on the obligation first. The folder sends `stopped` again over a stop, and its results and the sese.027 take `already_marked` as pending. `waive`, a row and `sign` refuse, unless the waiver says `last` or is linked to the other member's. `--again` leaves such a row out.

**Tests.** In `tests/test_folder.py`, `test_a_request_to_cancel_leaves_a_stop_in_place_and_is_answered_as_pending`. It fails on 0.4.0. In `tests/test_premises.py`, `test_a_waiver_lifts_no_stop_even_if_one_liar_hides_it` and `test_a_failed_or_unsent_waiver_is_not_sent_over_a_later_stop` and `test_a_draft_lifts_no_stop`. They fail on 0.4.0.

**Cost.** These commands need f+1 validators. A stop that commits between the read and the waiver is still lifted, as is one under a `Waive` that a program builds with an SDK. Only a new rule of the ledger could close that.
