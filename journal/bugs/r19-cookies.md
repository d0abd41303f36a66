# R19: one liar's cookies shut a Python client out of every honest validator

State: fixed

**How it showed.** A standby set cookies for the domain that all validators' names shared, and the honest ones then refused the long headers.

**Cause.** Both HTTP sessions kept cookies.

**Fix.** Neither does.

**Tests.** `test_no_cookie_of_a_validator_is_ever_sent`, which failed before.

**Cost.** A proxy in front of a validator cannot rely on cookies.

**Review.** The test fails once the sessions keep cookies. Both are now made in one place. By reading, no client follows a redirect or keeps any other header of an answer, and Rust has no cookies at all.
What a liar could still leave behind was on its connection ([R53](r53-unasked-answers.md)).
