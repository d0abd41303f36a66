# OP5: Once a newcomer is in `peers.addresses`, SIGHUP reloads nothing

State: open

**Who found it.** The tester of the operator's tools. No fix has been tried; what follows is that report.

- **Class:** other broken promise.
- **Promise:** the list has every founder "and then any who have joined … SIGHUP reloads them" (the config's template; installing.md; N126).
- **Trigger and seen:** add the newcomer's address, and send SIGHUP: `cannot reload … must keep its 4 entries`. A renewed certificate is refused with it until a restart, and only the log says so.
  4 of 4. **Control:** it reloads.
- **Cause:** `crates/node/src/reload.rs:38`. **Fix:** ask only for as many entries as there are founders, as `Identity::links` does.

**Test.** [`op5_reload_with_a_newcomer.py`](../../tests/known-bugs/op5_reload_with_a_newcomer.py), which is expected to fail.
