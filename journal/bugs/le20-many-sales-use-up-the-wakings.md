# LE20: many sales use up the settler's wakings

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** Of 100 late purchases 64 settled, and the rest of the proceeds went to the day's.

**Cause.** Each gain wakes every trade that has lacked those funds, so the bound of LE18's fix is spent quadratically.

**Attempt, undone.** In 754d3967 a trade waited at the funds that it plainly lacked, and a gain woke only the first trade that it could help, found in a tree. That served 3,000 purchases rightly.
No fault was found in it, but it shared its code with [rules that did harm](../settler.md#an-attempt-that-was-undone), and went with them.

**Fix.** Those queues are back, in `service.rs` and `queues.rs`, without the other rules.

**Tests.** `the_proceeds_of_many_sales_go_to_as_many_late_purchases`, and the first of `tests/test_order_of_service.py`.
