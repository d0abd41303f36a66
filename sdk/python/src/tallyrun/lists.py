"""The lists that have no proof."""

from collections.abc import Iterable
from typing import TypeVar

T = TypeVar("T")


class Listed(list[T]):
    """A list that is one validator's word."""

    def __init__(self, items: Iterable[T], height: int) -> None:
        super().__init__(items)
        self.height = height
        """That of the state from which it was taken, by the same word."""
