# LE20: many sales use up the settler's wakings

State: open

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** Of 100 late purchases 64 settled, and the rest of the proceeds went to the day's.

**Cause.** Each gain wakes every trade that has lacked those funds, so the bound of LE18's fix is spent quadratically.

**Attempt, undone.** In 754d3967 a trade waited at the funds that it plainly lacked, and a gain woke only the first trade that it could help, found in a tree. That served 3,000 purchases rightly.
No fault was found in it, but it shared its code with [rules that did harm](../settler.md#an-attempt-that-was-undone), and went with them. It is worth trying alone.

**Test.** [`le20_many_sales_use_up_the_wakings.py`](../../tests/known-bugs/le20_many_sales_use_up_the_wakings.py), and `the_proceeds_of_many_sales_go_to_as_many_late_purchases`. Both are expected to fail.
