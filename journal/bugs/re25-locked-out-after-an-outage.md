# RE25: after an outage, a client that paid steadily never got through again

State: fixed

**Who found it.** The tester of the clients' record.

**How it showed.** A client paid 100 times a second, 25 ms from the validators, through an outage of twice its envelopes' life. Afterwards 14,468 expired, and none was certified, in 150 s.
With [RE23](re23-late-beside-many-expired.md)'s fix alone, four of eight such loads were still late, and two of those had no result in 25 s.

**Cause.** The line goes by age, so its front was always about to expire. Each window that opened took that envelope, and the refusal `expired` closed the window again.
Such an envelope gave way to younger ones only while others got results.

**Fix.** The refusal `expired` of an envelope in its last two seconds no longer closes the window. That validator is just not offered it again. At first such an envelope gave way to younger ones instead.

**Test.** `a_steady_payer_gets_through_after_an_outage_that_outlasted_its_envelopes`. It fails without the fix.

**Cost.** At a healing, the envelopes that are about to expire are uploaded in vain.
