# EX5: The export never leaves a first host that hangs

State: open

**Who found it.** The tester of the export. No fix has been tried; what follows is that report.

- **Class:** hang.
- **Promise:** "A server that vanishes is given up after 30 s". This one's kernel still answers. libpq's `connect_timeout` covers that.
- **Trigger:** the primary hangs (SIGSTOP), and the standby is promoted.
- **Seen:** psql gets there in 3 s with the same URL. Neither the running exporter nor a new one has after 130 s. 2 of 2. **Control** (it crashes): at once.
- **Cause:** database.rs:48 overwrites the URL's `connect_timeout`, and the driver applies that only to TCP's handshake (its connect_socket.rs).
- **Fix:** put a timeout round each host's whole login. After a long silent step, see whether another host is now the primary. `entitlements` and `iso` connect in the same way, without `watched`.

**Test.** [`ex5_hung_first_server.py`](../../tests/known-bugs/ex5_hung_first_server.py), which is expected to fail.
