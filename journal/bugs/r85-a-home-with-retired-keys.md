# R85: one lying home with retired keys deceived new clients, whose other addresses were honest

State: fixed

**How it showed.** After a change of epoch, a home that had a quorum of the first epoch's keys answered a failed payment with a certificate for `settled`.
19 of 20 new Python clients believed it, although their three other addresses were honest, up and current. Rust, Java, the command line and the export believed every such read too.
A client that had been shown invented epochs stayed with them across restarts, and said nothing for as long as the liar answered.

**Cause.** A client believed the first well-signed answer, and learnt of an end only when an answer showed it. The documents said that the deceit took a client that talks to nobody honest,
but it took only the one that answers first. Few programs save a memory, so every start was such a client.

**Fix.** No answer is verified unless more than a third of the addresses have confirmed the latest epoch within the hour. [The design](../asking-around.md) has the options.

**Tests.** `test_a_new_client_asks_around_before_it_believes_its_home`; in `test_proven_reads.py`, `test_a_new_reader_asks_around_before_it_believes_its_home` for every read of every reader,
`test_a_new_export_asks_around_before_it_believes_its_home` and `test_a_reader_that_was_deceived_says_so_although_its_home_keeps_it_up`; and the client's `asking_around.rs`.

**Cost.** A client opens a connection to every address at its start, and every half hour while it is in use. It gives no proven answer if no more than a third have answered within the hour.
Scripted validators in tests have to answer `/v1/epochs`.

**Review.** [What somebody else read, tried and found](../review-of-0.4.md#r85-asking-around).
