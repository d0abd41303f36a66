# E1: a stranger with no key could hang any validator with one failed handshake

State: fixed

**How it showed.** A dialler sent packets with large gaps in their numbers, and then a signature of the wrong kind. A review saw a validator stand still for 82 s and reach 11 GB.

**Cause.** The acknowledgement and the reason for closing filled the packet before QUIC (quinn-proto 0.11.19) had written the close at its highest level of keys, so it
never counted the close as sent. The handshake collected packets until QUIC had none. Raising the packets' size to 1,232 bytes had only hidden that,
since the dialler may ask for packets of 1,200.

**Fix.** `net/src/quic/output.rs` is now the only place that asks QUIC for packets, for handshakes, links and farewells. It asks at most 12 times. If there is
still more, the handshake or link is dropped, so that further packets of the peer's buy nothing. We read the other loops of `net`: each empties a
bounded queue, or ends with its turn.

**Tests.** `a_stranger_whose_handshake_fails_behind_a_long_acknowledgement_costs_little`, and the fuzzer `no_dialler_makes_a_step_costly`. With the bound taken out
the first hangs, and the second does at its case 731. `a_handshake_that_hangs_is_given_up` again tests what its name says, in both roles and on a simulated clock. The test that had
that name is now `a_dial_that_got_no_answer_does_not_hold_up_the_next`.

**The long run.** In a release build, 30 minutes on one core tried 378,250 diallers and 528,511 answers, and found nothing. In a debug build, the answer of case 1125395 trips a `debug_assert` in quinn's
timer for probes. By its code, a release build then sends one needless probe. Case 5085397 trips the same assertion in a debug build, and passes in a release build.

**Cost.** None measured. The loop has not been reported to quinn.

**Review.** The fuzzer's cases differed from run to run, which is [E11](e11-fuzzer-by-chance.md).
