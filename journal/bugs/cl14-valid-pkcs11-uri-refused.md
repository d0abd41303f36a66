# CL14: valid PKCS#11 URIs are refused

State: fixed

**Found by** the tester of the clients' fixes.

**How it showed.** `object=O=Alpine,CN=settlement`, a PIN's file under `pin/env=prod`, and `pin-value=xpin7Qw==` were refused. 0.4.0 opens all three. No release had the bug.

**Cause.** The fix of [SU13](su13-secrets-in-messages.md) took the letters "pin" anywhere before a `=` for a PIN after a wrong separator.

**Fix.** It looks for the names `pin-value` and `pin-source`, and for `pin` as a word of its own. The value of `pin-value` is exempt, since no message shows it. The error names `%3D`.

**Tests.** `a_value_may_have_the_letters_pin_before_an_equals_sign` fails without the fix. `a_pin_after_a_wrong_separator_does_not_become_part_of_a_label` has what must stay refused.

**Cost.** A PIN after both a wrong separator and a misspelt name becomes part of a label, which an error can show.
