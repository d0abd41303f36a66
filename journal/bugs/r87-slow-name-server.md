# R87: a slow name server, or a name whose first address is dead, kept the Rust client from ever connecting

State: fixed

**How it showed.** With the first of two name servers down, a look-up takes 5 s, and the command line never connected. Nor did it if a name's IPv6 address dropped packets and its IPv4 address worked.
Java and the export use the same code.

**Cause.** One timeout of a second covered the look-up and all addresses, one after another. The look-up also ran on a thread of the runtime, so a command that had timed out could not exit before it ended.

**Fix.** `link/host.rs`. A look-up runs on a thread for which nobody waits, outlives the call that began it, and is shared. The last addresses serve if a new look-up fails or takes over 100 ms.
Addresses are raced, 100 ms apart. The survey does not count the look-up as distance, or a dead home would have been given up only after two look-ups' time.

**What lost.** A resolver of our own, such as hickory: it would differ from the system's on `nsswitch.conf` and search domains.

**Tests.** The four in `link/host.rs`.

**Cost.** A thread for each look-up while it lasts. After a validator has moved, one dial may still go to its old address.
