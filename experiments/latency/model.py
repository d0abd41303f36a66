"""Bounds on what changes to the protocol could gain, from message delays alone. Needs numpy."""

import itertools

import numpy as np

ONE_WAY_MS = np.array(
    [
        [50, 75, 125, 100, 150],
        [75, 50, 150, 125, 200],
        [125, 150, 50, 175, 100],
        [100, 125, 175, 50, 200],
        [150, 200, 100, 200, 50],
    ]
)
N, QUORUM, VIEWS = 100, 67, 500
SIGN_MS, EXECUTE_MS, JITTER_MS, BATCH_MS = 3, 10, 20, 50
DELAY = ONE_WAY_MS[np.arange(N) % 5][:, np.arange(N) % 5] * (1 - np.eye(N))


def run(region_of_leader, ahead_ms=0, commit_votes=False, fast_path=False):
    """The worst region's p99 in ms, and blocks a second."""
    dice = np.random.default_rng(1)

    def delays():
        return DELAY + dice.random((N, N)) * JITTER_MS * (1 - np.eye(N))

    def heard(sent, needed=QUORUM):
        return np.partition(sent[:, None] + delays(), needed - 1, axis=0)[needed - 1]

    leaders = [region_of_leader(view, dice) + 5 * dice.integers(20) for view in range(VIEWS)]
    voted = seen = qc = np.zeros(N)
    cuts, qcs, unanimous = [], [], []
    for leader in leaders:
        cuts.append(max(seen[leader], voted[leader] - ahead_ms))
        seen = cuts[-1] + delays()[leader]
        voted = np.maximum(seen, qc) + SIGN_MS
        qc = heard(voted)
        qcs.append(qc)
        unanimous.append(heard(voted, N))

    certified = []
    for view in range(VIEWS - 1):
        committed = qcs[view + 1]
        if commit_votes:
            committed = np.minimum(committed, heard(qcs[view] + SIGN_MS))
        if fast_path:
            committed = np.minimum(committed, unanimous[view])
        certified.append(heard(committed + EXECUTE_MS))

    def p99(author):
        sent = dice.uniform(cuts[10], cuts[-12], 20_000)
        closes = np.maximum.accumulate(cuts - DELAY[author, leaders] - JITTER_MS / 2)
        views = np.searchsorted(closes, sent + dice.uniform(0, BATCH_MS, len(sent)))
        return np.percentile(np.array(certified)[views, author] - sent, 99)

    return round(max(map(p99, range(5, 10)))), round(1000 * VIEWS / float(cuts[-1]), 1)


def drawn(*weights):
    return lambda _, dice: dice.choice(5, p=np.array(weights) / sum(weights))


def tour(order):
    return lambda view, _: order[view % 5]


anybody = drawn(1, 1, 1, 1, 1)
print("everybody leads alike", run(anybody))
print("proposals 60 ms before the own vote", run(anybody, ahead_ms=60))
print("a separate vote to commit", run(anybody, commit_votes=True))
print("commit at once on all 100 votes", run(anybody, fast_path=True))
print("the best tour", min(run(tour((0, *rest))) for rest in itertools.permutations(range(1, 5))))
print("without the farthest 20", run(drawn(1, 1, 1, 1, 0)))
print("without the farthest 33", run(drawn(20, 20, 20, 7, 0)))
print("only the most central 20", run(drawn(1, 0, 0, 0, 0)))
