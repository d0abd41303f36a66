"""What a client could establish about an envelope."""

from dataclasses import dataclass

from .errors import Problem
from .proofs import Certified, ExpiryStatement


@dataclass(frozen=True)
class Expired:
    """It never committed and never will, by the word of f+1 validators. Proven and final.

    Only now is it safe to sign the same transactions again.
    """

    statements: tuple[ExpiryStatement, ...]


@dataclass(frozen=True)
class Refused:
    """At least f+1 validators turned it down, for good or until the time was up, and none holds it.

    A liar may have kept a copy all the same, so submit the same envelope again or see it expire.
    """

    problem: Problem


@dataclass(frozen=True)
class Unknown:
    """Not known yet: it may have committed, or may still. Submit the same envelope again."""

    last_failure: str | None


Verdict = Certified | Expired | Refused | Unknown
