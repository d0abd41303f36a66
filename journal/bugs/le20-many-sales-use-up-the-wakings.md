# LE20: many sales use up the settler's wakings

State: open

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** Of 100 late purchases 64 settled, and the rest of the proceeds went to the day's.

**Cause.** Each gain wakes every trade that has lacked those funds, so the bound of LE18's fix is spent quadratically.

**Why it is open.** No fix has been tried.

**Test.** [`le20_many_sales_use_up_the_wakings.py`](../../tests/known-bugs/le20_many_sales_use_up_the_wakings.py), which is expected to fail.
