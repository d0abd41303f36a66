# RE11: On a slow uplink a client takes its own upload for silence, and large envelopes expire

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** Eight files of 155 KB were submitted side by side over 1 Mbit/s, which carries them in 10 s. Six or seven expired after a minute, with 7.6 MB uploaded and 517 dials.

**Cause.** A ping waits in the socket behind the envelope, and only bytes that were received counted as a sign of life. So the lead was soon called silent, and further leads got copies, which shared the line. After 3 s each connection
was dropped in mid-upload.

**Fix.** The client asks its kernel how many of the bytes before the ping are still unacknowledged. While that number falls, the connection stays, and the lead is not silent. Nor does the envelope get a further
round of standbys meanwhile. Over HTTP/1.1, a request's time grows with its size.

Now all eight files settle: within 25 s and with 3.0 MB uploaded among four validators, and within 33 s and with 4.0 MB among ten. That is one run each, on a busy machine.

**What must not count.** The kernel of a validator that hangs acknowledges too, so bytes behind the ping are no sign. Acknowledgements still arrive for a round trip after a machine has died, so the policy ignores those.
And a liar can take an upload slowly on purpose. So the first standbys are never held back, and further ones only for 1 ms for each 4 bytes of the envelope, which for a payment is nothing.

**Options that were weighed, and not built.** A time allowance by size alone would leave a large envelope with a dead lead for half a minute. `TCP_NOTSENT_LOWAT` needs no `unsafe`, but shows progress in steps of up to 64 KB, which are 4 s on such a share of the line.

**Where else.** It was in the Rust client, and so in Python, Java and the command line too.

**Test.** `an_envelope_that_takes_long_to_leave_keeps_its_connection`, `no_further_copy_shares_the_line_with_an_envelope_that_is_still_leaving` and `a_lead_that_takes_its_time_over_a_small_envelope_keeps_it_from_nobody`.

**Cost.** One `unsafe` call, and only Linux has it. A proxy on the near side of the slow line hides the acknowledgements. The line must still carry the first standbys' copies, so up to four of each envelope, within a validator's `slow_client_ms`.
