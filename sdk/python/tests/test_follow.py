"""Where a follower goes on when an epoch's end overtakes a block that it holds."""

from types import SimpleNamespace

import pytest

import tallyrun as t
from test_vectors import GENESIS


def block(height, count, proof="sound"):
    executed = [SimpleNamespace(height=height, index=index) for index in range(count)]
    return SimpleNamespace(height=height, proof=proof, transactions=lambda index: executed[index:])


@pytest.mark.anyio
@pytest.mark.parametrize("overtaken", [0, 1])
async def test_it_does_not_go_back_over_empty_blocks(monkeypatch, overtaken):
    starts = []
    pages = iter([(block(1, 1), block(2, 0), block(3, 0), block(4, overtaken, "outdated"))])

    async def serve(height, index, _):
        starts.append((height, index))
        yield next(pages, (block(3, 0), block(4, 1)))

    async with t.Client(GENESIS, ["http://127.0.0.1:1"]) as client:
        monkeypatch.setattr(client, "_pages", serve)
        monkeypatch.setattr(client.verifier, "is_outdated", lambda proof: proof == "outdated")
        chain = client.follow()
        assert [(await anext(chain)).height for _ in range(2)] == [1, 4]
        await chain.aclose()
    assert starts == [(1, 0), (3, 0)]
