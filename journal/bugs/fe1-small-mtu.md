# FE1: On a path whose packets are too small, a validator sticks and says `no quorum`

State: fixed

**Who found it.** The tester of operators' ordinary situations.

**How it showed.** One running validator's path shrank to 1,100 bytes. Its links stayed up, but it stuck at height 27 of 271 and said `no quorum`.

**Cause.** The hub dropped the error of the send, and short packets kept the links up.

**Fix.** A link notes when the system or a router calls a packet too long. The log says so, and health adds it to any reason for which it fails. It makes no validator unhealthy by itself, since anybody can forge a router's message. A tunnel that drops long packets without a word still shows only as lost packets.

**Test.** `test_health_names_a_path_whose_packets_are_too_small`.

**Cost.** None.
