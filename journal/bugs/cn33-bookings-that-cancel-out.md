# CN33: `--funding` called a need exact although bookings had cancelled out meanwhile

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A member bought 60 back and moved them out before its balance was read, and undid both before the second list. It needed nothing at any height, and was told that it needed exactly 60.

**Cause.** [CN32](cn32-net-marked-during-a-reading.md)'s fix compared only the amounts of two sights of a net.

**Fix.** The command and the member's page compare its count of trades too, and then say that the reading is not exact.
No validator keeps what a net was in between, so that need itself can still be too high. The guide and the note no longer deny this.

**Tests.** `test_a_need_is_not_exact_if_bookings_during_the_reading_cancel_out`, and for the page `test_a_need_is_not_called_exact_if_bookings_meanwhile_cancel_out`. Both fail without the fix.
