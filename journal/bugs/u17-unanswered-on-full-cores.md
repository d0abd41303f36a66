# U17: on full cores, a healthy validator can leave a request unanswered

State: open

**Who found it.** The check from outside.

**How it shows.** 36 requests had no answer 1.5 s after their time. All fell in four seconds in which four validators had one core.

**Cause.** That core was full. The runs that had shown it before are [clean on four cores](../outside-check.md#the-check-without-excuses).

**Test.** None in CI, since the result depends on the machine. The check from outside reports each such request as a violation.
