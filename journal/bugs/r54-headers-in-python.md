# R54: With an older `aiohttp` that the SDK allowed, headers without end filled a Python client's memory

State: fixed

**How it showed.** [R17](r17-endless-headers.md) left Python to its library's limits. A review found that `aiohttp` 3.10.11 and 3.13.3 have none on the number of headers or trailers:
one liar took a client past 700 MiB in a second. With 3.13.4 it stayed at 50 MiB.

**Fix.** The SDK requires 3.13.4, and allows 64 headers. It passes that limit by name, so an older library fails at the first request, and does not run without it.

**Test.** `test_what_never_ends_beside_an_answer_is_not_kept`, whose cases of headers and trailers failed before with 3.13.3. CI installs the newest library, with which they passed before too.

**Cost.** Programs must upgrade `aiohttp`, and a proxy that brings an answer to more than 64 headers does not work.

**Review.** 3.13.4 installs on Python 3.11.2, and stays small under endless headers, names, reasons, folded lines and interim answers, also over TLS.
