"""Among many validators, the outside check must find the quorums that trying each would."""

import itertools
import random

from outside import quorums


def test_the_search_finds_the_members_of_every_quorum_and_no_others() -> None:
    partial = 0
    for _ in range(300):
        size, chance = random.randint(4, 11), random.choice([0.02, 0.1, 0.3])
        quorum = size - (size - 1) // 3
        cuts = {pair for pair in itertools.combinations(range(size), 2) if random.random() < chance}
        groups = itertools.combinations(range(size), quorum)
        sound = [group for group in groups if cuts.isdisjoint(itertools.combinations(group, 2))]
        conflicts = tuple(
            (one, frozenset(it for it in range(size) if {(one, it), (it, one)} & cuts))
            for one in range(size)
        )
        found = quorums.members(conflicts, quorum)
        assert found == set().union(*sound)
        partial += 0 < len(found) < size
    assert partial > 20
