# EX51: the export did not notice a server that hung behind a pooler

State: fixed

**Who found it.** It stood among the limits, as what [EX5's fix](ex5-hung-first-server.md) left.

**How it showed.** The exporter stayed with its step, though the URL named a sound standby or the pooler had gone over to one.

**Cause.** The sign of life was a login, and a pooler answers that itself.

**Attempt, undone.** In 5069fdc2 it also asked the server whether it had an old transaction of this user's. After six such queries that got no answer or found none, a reader ended with an error, and an exporter began anew elsewhere.
Behind a balancer by least connections those queries reach the other server, so a sound `entitlements` gave up after 60 s of one query. A pool without a free session looked like a hung server too.
To count only silence would mend the first, but miss a pooler that has gone over to a standby.

**Fix.** A reader opens a second transaction on its own server, if it can get one, and asks that for signs of life. Neither a full pool nor a balancer can delay its answer. Without one the reader waits, as before.
An exporter cannot spare such a session, but it loses only time by moving. It moves if a query gets no answer while another host gives one, or if its host now leads to another primary. Its patience doubles with each move of the first kind, so a slow step that fills its own pool is finished in the end.

**Test.** `test_a_server_that_hangs_behind_a_pooler_is_left_and_ends_a_reader`, with a second host and with a pooler that goes over to a standby. The two tests after it have the full pools that the first attempt took for hung servers.

**Cost.** One more session for each reader, and one query at each start.
