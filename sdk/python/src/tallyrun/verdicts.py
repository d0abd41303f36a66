"""What a client could establish about an envelope."""

from dataclasses import dataclass

from .errors import Problem
from .proofs import Certified, ExpiryStatement


@dataclass(frozen=True)
class Expired:
    """It never committed and never will, by the word of a quorum. Proven and final.

    Only now is it safe to sign the same transactions again.
    """

    statements: tuple[ExpiryStatement, ...]


@dataclass(frozen=True)
class Unknown:
    """Not known yet: it may have committed, or may still. Submit the same envelope again."""

    last_failure: str | None
    refusal: Problem | None = None
    """Why f+1 validators refuse it, for good or for want of room. That is no proof: a liar may have
    kept a copy, an earlier call may have delivered it, and the reason may cease."""


Verdict = Certified | Expired | Unknown
