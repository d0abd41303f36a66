# FE2: Health stays good when the API's certificate has expired, and a reload takes such a one

State: fixed

**Who found it.** The tester of operators' ordinary situations.

**How it showed.** The certificate ran out. No client could connect, yet health stayed 200, and a reload of the same file logged `reloaded`.

**Cause.** Neither health nor a reload looked at the certificate's dates.

**Fix.** Health fails, and says so, while a certificate of the chain has expired or is not valid yet. A reload refuses such a one. A start does not, since the network would lose a vote for it. [SR21](sr21-old-cross-signature.md) narrowed this to the validator's own certificate.

**Test.** `a_certificate_outside_its_dates_fails_health_and_is_not_reloaded`.

**Cost.** Until the certificate is renewed, SIGHUP takes no new addresses either.
