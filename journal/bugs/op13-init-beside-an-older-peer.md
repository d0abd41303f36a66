# OP13: `init` succeeded beside a running peer of 0.3.0

State: fixed

**Who found it.** The tester of the fixes for old disks and clocks.

**How it showed.** Two disks were lost at the upgrade. The new `init` said that no peer had answered, although a survivor ran 0.3.0, and a certified payment was dropped.

**Cause.** The fix of [SU2](su2-init-beside-a-peer-in-doubt.md) counted only linked peers. One that refused the handshake for its wire version counted as absent.

**Fix.** `init` fails if a peer refuses its handshakes, for whatever reason.

**Test.** `there_is_no_first_state_beside_a_peer_that_refuses_a_link`.

**Cost.** A founder whose genesis, version or addresses differ from a running peer's must mend that before `init`.
