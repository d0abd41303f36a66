# R17: Liars took the export past 512 MiB with HTTP/2 headers that never ended

State: fixed

**How it showed.** With 33 liars among 100, each leaving an unfinished block of headers on its connection, the export took 1,241 MiB.

**Cause.** The library's default allows 16 MiB of headers on each connection.

**Fix.** The Rust client, and so Java and the command line, allows 16 KiB. Python speaks HTTP/1.1, with its library's limits.

**Test.** `headers_that_never_end_are_not_kept`.

**Cost.** A proxy that adds more than 16 KiB of headers does not work.

**Review.** Without the limit the test fails, having taken 8 MiB. The command line was also sent endless informational answers, trailers, empty and tiny frames of data, pings, settings and answers
on a closed stream, for 3 s each, and stayed under 40 MiB. Python's library was not enough: see [R53](r53-unasked-answers.md) and [R54](r54-headers-in-python.md).
