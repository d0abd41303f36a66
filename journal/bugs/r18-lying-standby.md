# R18: one lying standby took a Python submitter to 2 GiB

State: fixed

**How it showed.** A standby sent nearly 8 MiB for each envelope and then trickled, while every payment settled.

**Cause.** Standbys' requests ran on for up to 30 s after the verdict, each with room for 8 MiB.

**Fix.** They are ended half a second after the verdict, and an answer about an envelope may have 1 MiB, which holds the largest result and its proof.
Rust, and so Java, ended them at once already, and now have the same limit.

**Tests.** `test_a_standby_that_never_ends_its_answer_is_hung_up_on` and `test_an_answer_about_an_envelope_is_no_longer_than_a_result_can_be`. Both failed before.
The second has a twin in Rust.

**Cost.** A slow honest standby costs a new connection. A liar can still take 1 MiB for each envelope that is on its way, on up to 256 connections.

**Review.** By reading: every question about an envelope has the limit of 1 MiB, and standbys' requests are ended after any verdict.
