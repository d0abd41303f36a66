"""Finds the members of all quorums without a conflict, where there are too many to try each."""

import functools


@functools.lru_cache(maxsize=64)
def members(conflicts: tuple[tuple[int, frozenset[int]], ...], quorum: int) -> frozenset[int]:
    """`conflicts` has each candidate, with those that it cannot share a quorum with."""
    against, found = dict(conflicts), set[int]()

    def search(left: frozenset[int]) -> None:
        if len(left) < quorum or left <= found:
            return
        worst = max(left, key=lambda it: len(against[it] & left))
        if not against[worst] & left:
            return found.update(left)
        search(left - {worst})
        search(left - against[worst])

    search(frozenset(against))
    return frozenset(found)
