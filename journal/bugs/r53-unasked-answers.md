# R53: One liar could fill a Python client's memory with answers that nobody had asked for

State: fixed

**How it showed.** A review of [R17](r17-endless-headers.md) answered one question, and went on sending answers on the same connection. 600 MB of them took the client to 1,214 MiB within three seconds,
and nothing bounded that.

**Cause.** The SDK limits what it reads of an answer. But `aiohttp` also reads a connection that lies idle in its pool, and keeps all that it parses there.

**Fix.** `_session.py` makes both of the SDK's pools, and hangs up on whoever sends anything between two requests. The same attack now leaves the client at 48 MiB.
Rust, and so Java and the command line, speak HTTP/2, where every answer belongs to a question.

**Tests.** `test_what_never_ends_beside_an_answer_is_not_kept`, which failed before for a question and for a ping, and `test_an_honest_connection_serves_again_and_is_replaced_once_it_is_closed`.

**Cost.** None for an honest validator.

**Review.** Fifteen kinds of flood were sent to questions and pings, with and without TLS, on `aiohttp` 3.13.4 with both parsers and on 3.14.5. One filled memory, which is [R57](r57-upgraded-connection.md).
Each setting also had 4,800 requests over 16 connections, with cancellations, and a server that closes, resets or sends a 408 just after an answer. No request got another's answer, and none to a sound server failed.
