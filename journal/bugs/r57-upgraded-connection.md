# R57: A liar could fill a Python client's memory by announcing another protocol

State: fixed

**How it showed.** A review of [R53](r53-unasked-answers.md) answered with `100 Continue` and an `upgrade` header, and then sent bytes without end. The client grew by 95 to 130 MiB
in two seconds. That took `aiohttp` 3.13.4 with its parser in pure Python, which it uses where its compiled part is missing. With that parser 3.14.5 stops reading, but keeps the connection until the deadline.

**Cause.** The library keeps all that follows an upgrade for the next protocol, while the request still waits for its real answer. R53's guard stood only between requests.

**Fix.** The guard now stands before the library all the time, and also hangs up on whoever sends anything after an upgrade.

**Test.** `test_what_never_ends_beside_an_answer_is_not_kept` has the case `another protocol`, whose ping failed before. Every case now runs with both parsers, and a ping no longer passes by its deadline.

**Cost.** One more call for each piece that arrives.

**Review.** A first one only read the change.
A second sent 23 kinds of answer without end, to a request and to a ping: upgrades with several statuses and protocols, interim answers with and without bodies, chunk extensions, trailers, folded headers and blank lines.
With `aiohttp` 3.13.4 and 3.14.5, and both parsers of each, the client never grew by more than 8 MiB in the 1.5 s of a case. Some kinds keep the request open for all that time, as silence does.
