# FI12: One liar scaled the part that `settle` signed

State: fixed

**How it showed.** The tester of the connectors found it. A relay named an asset with two decimals in the list, and `settle ID:5` settled 500 shares.

**Cause.** The part's decimals came from one validator's list. `--tolerance` took its amount from one too.

**Fix.** Both now have f+1 validators agree. A part is also refused if its asset's decimals are not proven.

**Tests.** In `tests/test_premises.py`, `test_one_liar_cannot_scale_a_part` and `test_one_liar_cannot_move_an_amount_within_the_tolerance`. They fail on 0.4.0.

**Cost.** Both need the addresses of f+1 validators.
