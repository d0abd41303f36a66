# EX18: The other leads of the export and the console

State: fixed

**Found by** the testers of the export and of the console, who had no time to follow them up.

| Lead | What came of it | Test |
|---|---|---|
| PostgreSQL 17's `transaction_timeout` is not lifted | True. On 18.6 with 100 ms, the exporter began its opening again and again. It now lifts that | Tried once, since CI has version 15 |
| `~/.postgresql/root.crt` is not read | True, and mended with [EX11](ex11-not-as-libpq.md) | `test_the_users_own_authority_takes_the_place_of_the_systems` |
| Two exporters deadlock in a small pool | True of a pool of one, and mended with [EX8](ex8-pause.md) | `test_two_exporters_get_by_with_a_pool_of_one_session` |
| A run of over 5 minutes is ended by the exporter's own limit | Not run. Since EX8, no transaction is idle while the shards write | |
| A part of 0.3.0 without transactions gets the time of its migration as its opening, and `balances_at` has no rows before that | True, also for blocks that were exported afterwards. The time is now lowered to that of the next block. The true one was never stored | `test_an_opening_time_that_a_migration_has_guessed_hides_no_later_block` |
| The charts draw a line through an outage | True. They now leave a gap | `test_no_chart_has_a_line_through_the_time_in_which_the_validator_was_dead` |
| Further accounts that are not the member's are dropped in silence; a suspended member was not tried | The page now names those accounts. A suspended member's banner was green, and is now a warning | `test_a_suspension_and_a_further_account_of_somebody_else_are_pointed_out` |

The console was not tried with pruned history, or with more than four validators.
