# SR21: An expired cross-signature fails health and blocks renewals, although clients connect

State: fixed

**Who found it.** The tester of the API's fixes.

**How it showed.** The API's file had a valid certificate and an expired cross-signature of its root. Clients connected, but health was 503, and a reload refused a renewed certificate.

**Cause.** The fix of [FE2](fe2-expiring-certificate.md) went by the dates of the whole file. Which of those a client needs depends on whom it trusts, and the validator cannot know that.

**Fix.** Health and a reload go by the validator's own certificate. The metric still goes by the whole chain, and a start or a reload warns of each other certificate that is outside its dates, by its place in the file.

**Test.** `an_expired_certificate_that_clients_do_not_need_stops_neither_health_nor_a_reload`.

**Cost.** An intermediate that clients do need, and that expires before the validator's own certificate, does not fail health, as in 0.4.0.
