# SR2: On a slow connection a follower never gets past large blocks

State: open

**Who found it.** The tester of overload. No fix has been tried; what follows is that report.

- **Class:** hang.
- **Promise:** "a large block passes a slow line in the end" (export.md). R21 is marked as fixed, but only the client was changed. `slow_client_ms` is said to close connections that give the validator nothing to do.
- **Trigger:** plain use. A page takes over 30 s to leave. Here 40,000 nets fall due at once, and the Python SDK follows over 2 Mbit/s. By arithmetic, the largest block cannot pass below 15 Mbit/s.
- **Seen:** `sr2-follower-on-a-slow-line.py`, 2 of 2, and once at 1 Mbit/s. Connections were closed after 31 s and 2.4 MB. After 200 s and 50 MB the follower had not passed 7.5 MB of blocks. At 3 Mbit/s it got through.
- **Control:** with `slow_client_ms` at ten minutes it passes in 69 s.
- **Cause:** `node/src/api/guard.rs:112` counts as activity only that a part is handed to hyper, and a binary page is one part (`api/blocks.rs:50`). So are each page of the binary stream, the assets, and a page of notices. The export and all SDKs share this path.
- **Fix:** `touch()` whenever `Socket::poll_write` (`api/socket.rs`) makes progress on an answer, perhaps above a least rate. Mind `api/server.rs:102` too: a pong waits behind the answer, and in a control at 1 Mbit/s two connections were closed after 65 s, probably for that.

**Test.** [`sr2_follower_on_a_slow_line.py`](../../tests/known-bugs/sr2_follower_on_a_slow_line.py), which is expected to fail.
