# L14: with a horizon of 20 s or less, a validator could never declare its protocol version

State: fixed

**How it showed.** A review of [O24](o24-taken-beyond-the-horizon.md) looked for envelopes that use the whole horizon. In a network with one of 20 s, a validator that had gone back to an older release
never took back its support for the next version. Nor could it have declared one.

**Cause.** Its declaration lived for 20 s or the whole horizon, whichever was less. Since O24 the horizon counts from the last block, so its own ingress refused it each time.

**Fix.** It lives for at most half the horizon.

**Tests.** `a_validator_declares_its_protocol_version_although_the_horizon_is_short`, which failed before the fix.

**Cost.** None.

**Review.** A first one only read the change.
A second ran four validators with horizons of 1.2, 3, 12, 20.001 and 40 s, and the clock set 3,000 s ahead. Each took back a false declaration in about a second. Nothing was found.
