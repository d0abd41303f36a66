# EX51: the export did not notice a server that hung behind a pooler

State: open

**Who found it.** It stood among the limits, as what [EX5's fix](ex5-hung-first-server.md) left.

**How it showed.** The exporter stayed with its step, though the URL named a sound standby or the pooler had gone over to one.

**Cause.** The sign of life was a login, and a pooler answers that itself.

**Attempt, undone.** In 5069fdc2 it also asked the server whether it had an old transaction of this user's. After six such queries that got no answer or found none, a reader ended with an error, and an exporter began anew elsewhere.
Behind a balancer by least connections those queries reach the other server, so a sound `entitlements` gave up after 60 s of one query. A pool without a free session looked like a hung server too.
To count only silence would mend the first, but miss a pooler that has gone over to a standby.

**Test,** expected to fail: `test_a_server_that_hangs_behind_a_pooler_is_left_and_ends_a_reader`.
