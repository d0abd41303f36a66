# LE20: many sales use up the settler's wakings

State: fixed

**Who found it.** The tester of the later fixes of the validator and the settler.

**How it showed.** Of 100 late purchases 64 settled, and the rest of the proceeds went to the day's.

**Cause.** Each gain wakes every trade that has lacked those funds, so the bound of LE18's fix is spent quadratically.

**Fix.** A trade waits at the funds that it plainly lacks, with the least amount that lets it grow. A gain wakes only the first trade that it can help, which `queues.rs` finds in a tree, and the next only if funds remain.
Waking in order until the funds are gone would not do: one odd cent, or purchases whose seller fails, would again cost a try of each for every sale.

**Test.** `the_proceeds_of_many_sales_go_to_as_many_late_purchases`, with up to 3,000. The finder's script passed too.
