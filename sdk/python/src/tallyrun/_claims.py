"""The heights that receipts have shown a client, below which it reads nothing.

A receipt is one validator's word, so a liar could name a height that never comes and block every
read. But a block commits only after a quorum has seen it, and any two quorums share an honest
validator. So a claim is false if afterwards a quorum says that it has seen no block so high.
"""

from collections.abc import Iterable, Sequence


class Claims:
    """The highest that each validator has claimed."""

    def __init__(self, heights: Iterable[int]) -> None:
        self.heights = list(heights)

    def hear(self, validator: int, height: int) -> None:
        self.heights[validator] = max(self.heights[validator], height)

    def dismiss(self, validator: int) -> None:
        """The validator has given a false receipt, so its others count for nothing either."""
        self.heights[validator] = 0

    @property
    def highest(self) -> int:
        return max(self.heights)

    def refuted(self, tips: Sequence[int], quorum: int, max_faulty: int) -> list[int]:
        """Whose claims are false, given the highest blocks that validators have seen since.

        A client that was given only some validators makes do with all but ``max_faulty`` of those.
        """
        witnesses = max(1, min(quorum, len(self.heights) - max_faulty))
        return [
            validator
            for validator, height in enumerate(self.heights)
            if sum(tip < height for tip in tips) >= witnesses
        ]
