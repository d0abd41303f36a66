# CL58: a stray argument with `pwd=` was repeated in an error

State: fixed

**Who found it.** The tester of the clients.

**How it showed.** A connection string with `pwd=SECRET`, given without `--postgres`, was printed whole.

**Cause.** The export knew that spelling, and the hiding of stray arguments did not.

**Fix.** It hides `pwd=` and `passwd=` too.

**Test.** `test_a_stray_connection_string_is_not_repeated`. It fails without the fix.
