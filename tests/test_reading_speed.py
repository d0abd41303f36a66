"""How fast Python and Java follow the chain and read notices. Run it with `--full-size -s`."""

import asyncio
import itertools
import random
import subprocess
import time

import pytest

import tallyrun as t
from desk import open_desk
from devnet import ROOT
from readers import JARS


def fill(desk, trades: int) -> int:
    """Of each five transactions two are instructions, and three are transfers with a reference."""
    for side, member in (t.Side.DELIVER, 0), (t.Side.RECEIVE, 1):
        terms = member, side, member, 1 - member, 1, 1, 52_30
        desk.send(
            [t.Instruction(*terms, f"T-{n}@{desk.date}", desk.date) for n in range(trades)], member
        )
    transfers = (t.Transfer(0, random.randrange(1, 300), t.CASH, 1) for _ in range(3 * trades))
    desk.send([t.Entry(f"ORDER-{n}", False, it) for n, it in enumerate(transfers)], 0)
    return 5 * trades


async def in_asyncio(desk, transactions: int, endings: int) -> tuple[float, float]:
    async with t.Client.open(desk.network.folder) as client:
        began, chain, notices = time.monotonic(), client.follow(), client.notices(0)
        async for _ in chain:
            if not (transactions := transactions - 1):
                break
        followed = time.monotonic()
        while endings > 0:
            endings -= len((await anext(notices)).notice.endings)
        return followed - began, time.monotonic() - followed


def blocking(desk, transactions: int, endings: int) -> tuple[float, float]:
    with t.BlockingClient(t.Client.open(desk.network.folder)) as client:
        began, notices = time.monotonic(), client.notices(0)
        assert sum(1 for _ in itertools.islice(client.follow(), transactions)) == transactions
        followed = time.monotonic()
        while endings > 0:
            endings -= len(next(notices).notice.endings)
        return followed - began, time.monotonic() - followed


def in_java(desk, *counts: int) -> tuple[float, ...]:
    source, network = ROOT / "tests/readers/Speed.java", desk.network.folder / "network.json"
    command = ["java", "-cp", JARS, source, network, *map(str, counts)]
    return tuple(map(float, subprocess.check_output(command).split()))


@pytest.mark.benchmark
@pytest.mark.parametrize("trades", [10_000, 200_000])
def test_time_the_readers(tmp_path, trades):
    with open_desk(tmp_path, "--no-settler") as desk:
        counts = fill(desk, trades), trades
        for _ in range(3):
            for name, seconds in [
                ("asyncio", asyncio.run(in_asyncio(desk, *counts))),
                ("blocking", blocking(desk, *counts)),
                ("Java", in_java(desk, *counts)),
            ]:
                follows, reads = (count / it for count, it in zip(counts, seconds, strict=True))
                print(f"{name}: {follows:,.0f} transactions and {reads:,.0f} endings a second")
