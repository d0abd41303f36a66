# SR3: After an outage, a client's new payments wait behind its expired ones

State: fixed

**Who found it.** The tester of overload, and as RE3 the tester of the clients' record.

**How it showed.** Two of four validators paused for 35 s, while one client was given 60,000 payments with a life of 10 s. Its first new payment settled 15 to 18 s after the healing. Another client needed 0.3 s.

**Cause.** An envelope kept one of the client's 16,384 turns until its verdict, although nothing is sent after its expiry.

**Fix.** It gives its turn back at its expiry, even with a request still open, which a liar could otherwise keep for 30 s. After the same outage, the first new payment settled in 1.7 s.

**Where else.** It was in the Rust client, and so in Python, Java and the command line too.

**Test.** `expired_envelopes_leave_their_turns_to_new_ones`.

**Cost.** None. [RE23](re23-late-beside-many-expired.md) was a second cause.

**A second delay of a backlog.** If an epoch ended while a group's reports were on their way, each stale one was asked about alone, after 250 ms. That made 64 s for a group. Now the group is asked about again as one. The test is
`a_group_of_reports_that_an_epochs_end_has_overtaken_is_asked_for_again_as_a_group`.
