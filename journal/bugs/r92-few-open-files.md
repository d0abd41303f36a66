# R92: idle clients ended a validator that had few descriptors

State: fixed

**How it showed.** With a hard limit of 1,024 files and 1,100 idle clients, the validator exited at the end of an epoch, and blamed a folder's permissions.

**Cause.** `api.limits.connections` was 4,096 whatever the limit.

**Fix.** Clients get at most half of the limit, and the log says so at the start.

**Tests.** `test_idle_clients_leave_a_validator_the_files_that_it_needs`.

**Cost.** None. A limit that is too low for the store and the links alone still stops the validator.
