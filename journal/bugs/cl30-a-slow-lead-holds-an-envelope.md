# CL30: One slow lead holds a large envelope for 30 s

State: open in part

**Who found it.** The tester of the clients' fixes.

**How it showed.** The path to the home carried 24 kbit/s, and the other three validators reset connections for the call's first second. An envelope of 168 KB took 30 s, or expired if its lifetime was 20 s.

**Cause.** The fix of RE11 put off every round while a lead was taking the upload. It relied on the first standbys, and never replaced them.

**Fix.** A round that is put off still replaces the standbys that have dropped out. So no more copies share the line than at first. A whole round would have added three for each that was lost.

**Test.** `standbys_that_fail_are_replaced_while_the_lead_takes_its_upload`. For what remains, `a_lead_and_three_standbys_that_all_lie_cannot_hold_a_large_envelope_for_ten_seconds` is expected to fail.

**Cost.** On a slow uplink, a standby that fails or refuses costs a further copy. Where more than three may lie, a slow lead and three standbys that all lie can still hold an envelope for 1 ms for each 4 bytes.
