# CL5: `lookup` gets no answer through a proxy that is slow to connect

State: open

**Who found it.** The tester of the clients. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** all clients go through `TALLYRUN_PROXY`, and get past a slow name server (integrating.md#proxies-and-name-servers, N69). `link/proxy.rs:17` allows a tunnel 15 s for that.
- **Trigger:** a proxy that takes 2.5 s for a tunnel, and a client that has been idle for over 20 s.
- **Seen:** `cl5-lookup-through-slow-proxy.py`: 4 of 4 lookups of a settled payment were `Unknown` after 15 to 20 s, while `submit` and `account` worked through the same proxy. **Control:** with 1.5 s, both are certified.
- **Cause:** `client/src/inquiry.rs:91` cancels each question after 2 s. The dial runs inside the question (`link.rs:274`, `latest.rs:42`), so it is cancelled too, and begins anew in each round. Rust and Java share this.
- **Fix:** dial in a task of its own, as the look-up of a name does. The signing of a read's pass (`passes.rs:39`) is cancelled in the same way, and so are `earlier_result` and any call with a short timeout.

**Test.** [`cl5_lookup_through_slow_proxy.py`](../../tests/known-bugs/cl5_lookup_through_slow_proxy.py), which is expected to fail.
