# R1: an envelope that settled in one network was proven expired by another

State: fixed

**How it showed.** An envelope settled on one network. Given to a client of a second, it was `Expired`, and Java's outbox then signed and paid again.
Nobody lied.

**Cause.** An inquiry named only the id and the expiry, and no client compared the envelope's network with its own.

**Fix.** Validators sign nothing for another network's id ([K10](k10-another-expiry.md)). The clients also send nothing, and say at once that
the fate is not known and why. `Outbox` throws, since its callers loop on `Unknown`, and `tallyrun verify` refuses such a file.

**Tests.** `an_envelope_of_another_network_is_never_called_expired` in Rust, `test_an_envelope_of_another_network_is_neither_sent_nor_called_expired` in
Python, and `anOutboxDoesNotPayAgainInAnotherNetwork` in Java. Those in Rust and Java fail with the check taken out.

**Cost.** That of K10.

**Review.** By reading: the bulk journal, drafts, `verify`, the outbox and both SDKs each compare the network before they conclude anything.
