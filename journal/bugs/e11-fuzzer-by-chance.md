# E11: the fuzzer of handshakes did not play the same cases in each run

State: fixed

**How it showed.** Of the same 2,000 diallers, 478 got as far as a link in one run, and 477 in the next. A rare case trips [an assertion in QUIC](e1-endless-handshake.md), so the tests could have failed by chance.

**Cause.** A case can spoil a byte of what TLS says. TLS shuffles its extensions, and a byte of a key may have the new value already.

**Fix.** The attacker's TLS does not shuffle, and the byte always changes. Keys are still fresh in each run.

**Tests.** None was added. In five runs, each step of all 4,000 cases drew packets of the same lengths from the victim.

**Cost.** None.

**Review.** Six runs of both fuzzers got as far as a link in the same 475 and 328 cases. So did six runs in which TLS shuffled again, so that count does not show the shuffle, and no test would
notice its return. The lengths of the packets were not compared again.
