"""What can go wrong. A submission does not raise these: it returns a verdict."""

from dataclasses import dataclass

from ._limits import NEWEST_PROTOCOL


@dataclass(frozen=True)
class Problem:
    """One validator's reason for refusing a request."""

    code: str
    message: str
    retry_after_ms: int | None = None
    """When the same request may succeed there. ``None`` if it will not."""


class TallyrunError(Exception):
    """The base of every error of this package."""


class MalformedError(TallyrunError, ValueError):
    """A value has no canonical bytes, or bytes stand for no value."""


class SignerError(TallyrunError):
    """A token could not be opened, has failed, or has not answered in time."""


class ForgeryError(TallyrunError):
    """An answer does not prove what it claims."""


class UnknownEpochError(ForgeryError):
    """A proof is from an epoch that the verifier has not yet followed the changes to."""


class EpochEndedError(ForgeryError):
    """A proof rests on the keys of an epoch that has ended. It may be true, but must be renewed."""


class OtherEndError(ForgeryError):
    """Retired keys have signed one of two ends of an epoch, and it may be the remembered one."""

    def __init__(self, epoch: int) -> None:
        super().__init__(
            f"it differs from what is remembered on how epoch {epoch} ended; "
            "to find out which is true, trust a recent checkpoint"
        )


class FinalError(TallyrunError):
    """No other validator, and no later try, can do better. Nobody is blamed for it."""


class DeceivedError(FinalError):
    """The addresses dispute a remembered end. Every call fails until ``Client.trust``."""

    def __init__(self, epoch: int) -> None:
        super().__init__(
            "what more than a third of the validators' addresses show differs from what is "
            f"remembered on how epoch {epoch} ended, so this client was deceived with retired "
            "keys, or is being; check the addresses, and trust a recent checkpoint"
        )


class LaterProtocolError(FinalError):
    """The answer holds something that this package does not know. Other calls may still work."""

    def __init__(self, protocol: int) -> None:
        super().__init__(
            f"the network has gone on to protocol version {protocol}, and this software reads only "
            f"up to {NEWEST_PROTOCOL}; upgrade it to read this answer"
        )


class UnreachableError(TallyrunError):
    """A validator gave no answer."""


class RefusedError(TallyrunError):
    """A request was turned down. From a read, this means by every validator, for good."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(f"{problem.code}: {problem.message}")
        self.problem = problem


class TurnedBackError(TallyrunError):
    """The network has had no room within the caller's patience, and this call has signed nothing.

    With an outbox, retry under the same key: another copy of the outbox may have sent that.
    """


class DeadlineError(TallyrunError, TimeoutError):
    """No validator gave a verified answer in time."""
