# RE1: After a restart, `/v1/latest` lacks the latest transactions

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** After a restart from a snapshot with fewer than twelve transactions after it, a healthy validator gave `[]` under a height far above the last payments. 4 of 4.

**Cause.** Only execution filled the list. Loading a state neither cleared nor rebuilt it.

**Fix.** Loading a state clears the list and notes the height below which nothing has been looked at. The first request reads the rest from history, at its address's expense, so no start waits for it. A binary search on the checkpoints' running total of work skips any number of empty blocks. A validator that lacks those blocks refuses with `pruned`.

**Test.** `the_latest_transactions_outlast_a_restart_from_a_snapshot` and `a_validator_that_lacks_the_latest_transactions_refuses_to_list_them`.

**Cost.** Up to twelve blocks with transactions are read once after each start, if anybody asks.
