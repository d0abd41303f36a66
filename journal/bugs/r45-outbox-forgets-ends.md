# R45: Java's outbox forgot the ends of epochs at a restart, and paid again on the word of retired keys

State: fixed

**How it showed.** A review of [R7](r7-forgotten-end.md) ran a program that follows the guide. It paid a row in epoch 1 and ended. Its next run reached only holders
of epoch 0's keys, who stated an expiry and certified a recent block. The outbox signed the row again and sent it.

**Cause.** The outbox kept its envelopes, but left the client's memory to the caller. The guide's own program never saved it.

**Fix.** The outbox keeps that memory in its folder, and gives it to the client when it is opened. The native library saves each end before it hands out the answer that
showed it, whichever call of that client it was (`crates/java/src/memory_file.rs`). While the file cannot be written, `send` fails.

**Test.** `test_an_outbox_that_starts_again_does_not_pay_again_on_the_word_of_retired_keys`, which failed before.

**Cost.** Two syncs at the opening and at each end of an epoch. The height is saved only with those, so a program that wants reads never to go back across a restart still saves `memory()`.
Python and Rust have no outbox: a program that keeps envelopes itself must keep the memory too.

**Review.** A reading found that an outbox whose memory could not be saved still signed and sent, and only then failed. It now
fails before it saves the envelope. Its test is `test_an_outbox_that_cannot_save_the_end_of_an_epoch_sends_nothing`, whose program saves an envelope if that check is taken out.
