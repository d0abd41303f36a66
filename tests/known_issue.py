"""Marks the point at which a test shows one of docs/start/known-issues.md.

Such a test has `@pytest.mark.xfail(strict=True, raises=KnownIssue, reason=ID)`. It then fails the
run if it fails for any other reason, and also once it passes.
"""


class KnownIssue(Exception):
    """The bug that the test is about has shown."""
