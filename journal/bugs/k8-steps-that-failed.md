# K8: three steps of the documents failed as they were written

State: fixed

**How it showed.** The package's build printed a path that did not exist where the guide used it. The wait for health never ended
with TLS. The README's Python example failed when it was run again.

**Cause.** A relative path, `http://` in five places, and a fixed trade id.

**Fix.** Commit 150b927 prints an absolute path, uses `https://`, and makes a new id.

**Tests.** `tests/test_runbooks.py` follows the guides with TLS, and `tests/test_examples.py` runs the example twice. The script
that showed the three on 732dbe8 passes. These two tests were not run on the old documents.

**Cost.** None.

**Review.** Each mistake was put back by itself, and its test failed. With the relative path `test_with_the_debian_package` stops at `dpkg`, and with `http://` at the wait for health. With the
fixed id the README's test runs into a deadline. Both tests passed without the mistakes.
