# E2: whoever held the address of one seat could hang every validator that dialled it

State: fixed

**How it showed.** A dial was answered with a Retry whose token had 1,100 bytes. Behind that token neither a close nor a long acknowledgement fitted in a packet, and the dialler made packets without end.

**Cause and fix.** As for [E1](e1-endless-handshake.md).

**Tests.** `an_answer_to_a_dial_that_leaves_no_room_for_a_close_costs_little`, `an_answer_to_a_dial_that_leaves_no_room_for_an_acknowledgement_costs_little`, and the
fuzzer `no_answer_to_a_dial_makes_a_step_costly`. With the bound taken out, all three run until memory or the watchdog ends them; the fuzzer does at its case 8.

**Cost.** None measured.

**Review.** With the bound taken out, the watchdog ends all three tests, and the fuzzer at its case 8. With it, 27,396 further answers, from case 5000000 on, made no step costly.
