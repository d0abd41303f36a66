# FI3: A correction whose file sorted first became a second trade

State: fixed

**How it showed.** The tester of the connectors found it. One run found `9.xml` and its linked correction in `10.xml`, and both became live.

**Cause.** A link was compared only with what had been taken before it. Any request to cancel, even a refused one, switched that check off.

**Fix.** By [the folder's rule](../folder-rule.md) links join all messages, of any run, and the journal keeps them. A correction of a live side waits until the ledger has accepted a request.

**Tests.** In `tests/test_folder.py`, `test_a_correction_is_sent_in_place_of_its_original_in_any_order` and `test_a_correction_of_a_live_trade_waits_until_a_request_has_cancelled_that` and `test_two_instructions_that_only_their_names_could_rank_are_both_refused`. They fail on 0.4.0.

**Cost.** The original is rejected, so such a run exits with 3.
