# EX51: the export did not notice a server that hung behind a pooler

State: fixed

**Who found it.** It stood among the limits, as what [EX5's fix](ex5-hung-first-server.md) left.

**How it showed.** The exporter stayed with its step, though the URL named a sound standby or the pooler had gone over to one.

**Cause.** The sign of life was a login, and a pooler answers that itself.

**Fix.** It now also asks the server whether it has an old transaction of this user's. After six such queries in a row that get no answer or find none, which takes one to two minutes, a reader ends with an error.
An exporter begins anew if another server answers, behind the same pooler or in the URL. A pool without a free session is just as silent, so each time doubles its patience, and a long step still gets done.

**Test.** `test_a_server_that_hangs_behind_a_pooler_is_left_and_ends_a_reader`.

**Cost.** `iso` and `entitlements` also give up if their pool has no second session for two minutes of one query. A larger `connect_timeout` lengthens that.
