# FE2: Health stays good when the API's certificate has expired, and a reload takes such a one

State: open

**Who found it.** The tester of operators' ordinary situations. No fix has been tried; what follows is that report.

**Cause.** Neither health nor a reload looks at the certificate's dates.

**Test.** [`fe2_expiring_certificate.py`](../../tests/known-bugs/fe2_expiring_certificate.py), which is expected to fail.
