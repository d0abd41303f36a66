"""A follower's way through pages of blocks."""

from collections.abc import Callable, Iterator

from .proofs import CertifiedBlock, Executed
from .verifier import Verifier


class Walk:
    """It keeps the place of the next transaction, from which pages can be asked for again."""

    def __init__(
        self, height: int, index: int, verifier: Verifier, stamp: Callable[[], object]
    ) -> None:
        """``stamp`` gives another value whenever the verifier has learned anything."""
        self.height, self.index = height, index
        self.is_overtaken = False
        self._verifier, self._stamp = verifier, stamp

    def through(self, page: tuple[CertifiedBlock, ...]) -> Iterator[Executed]:
        """It ends early at a block that has waited here while its signers were seen to retire."""
        for block in page:
            checked = self._stamp()
            if self._is_overtaken_at(block):
                return
            if block.height > self.height:
                self.height, self.index = block.height, 0
            for executed in block.transactions(self.index):
                if (stamp := self._stamp()) != checked and self._is_overtaken_at(block):
                    return
                checked, self.index = stamp, executed.index + 1
                yield executed

    def _is_overtaken_at(self, block: CertifiedBlock) -> bool:
        self.is_overtaken = self._verifier.is_outdated(block.proof)
        return self.is_overtaken
