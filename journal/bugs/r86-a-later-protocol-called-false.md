# R86: a client called the answers of a later protocol version false, and tried for ever

State: fixed

**How it showed.** With a build that has one more kind of transaction, the protocol was raised and that kind sent once. The older export reported "a false answer" and kept retrying, and the older
Python follower raised `MalformedError`. Each honest validator that was asked was blamed in turn. Blocks before the new kind were lost with it, if they shared its page.

**Cause.** Whatever did not decode was taken for a lie. No client looked at the version in the epoch's record.

**Fix.** An answer that does not decode makes the client ask that validator for later epochs. If a verified one has a later version, the client keeps the items before the first that it cannot decode.
If there are none, it asks other addresses, and ends the call with an error of its own once more than a third have sent the like. They are blamed only if another's answer does decode.
A submission's fate is then *unknown*. The export writes the blocks that it has before it stops, and `tallyrun verify` gives the same reason for a file that it cannot read.

**What lost.** Giving up at the first such answer: on a network of a later version, one liar could then stop payments that the client can decode. Proving that the bytes are the chain's: that works for a transaction,
since the envelope's id covers it, but a result or a notice has no length, so the proof behind it cannot be found. A fourth verdict: it would break every program that matches the three, and *unknown* is the truth.

**Tests.** `tests/test_later_protocol.py` for Rust, Python, Java, the command line and the export, and the client's `later_protocol.rs`.

**Cost.** One question on epochs for each answer that does not decode, shared by those that come together. A delivery that meets such an answer begins an inquiry. Under a later version, Python decodes a block's envelopes twice.
A refusal with an unknown code still counts as garbled, so old requests must keep their codes.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#upgrade-for-a-later-protocol).
