"""Answers that do not decode, since the network has gone on to a later protocol version.

A liar can send such bytes too. So they are put down to the version only if a verified epoch has a
later one, and a call gives up only once more than a third of the addresses have sent them.
"""

from collections.abc import Hashable

from .errors import FinalError, LaterProtocolError, TallyrunError


class UndecodedError(TallyrunError):
    """One address's answer, for which nobody is blamed. So many are ``needed`` to end a call."""

    def __init__(self, protocol: int, address: Hashable, needed: int) -> None:
        self.final = LaterProtocolError(protocol)
        self.address = address
        self.needed = needed
        super().__init__(str(self.final))


class Undecoded:
    """The addresses that have given one call such an answer."""

    def __init__(self) -> None:
        self._addresses: set[Hashable] = set()

    def final(self, failure: BaseException | None) -> FinalError | None:
        """What the call must end with after this failure, if no validator would do better."""
        if isinstance(failure, UndecodedError):
            self._addresses.add(failure.address)
            return failure.final if len(self._addresses) >= failure.needed else None
        return failure if isinstance(failure, FinalError) else None
