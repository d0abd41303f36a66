# SU14. A venue books 100,000 trades between random accounts, each into a net of its own. They fall
# due.
# Snapshots and zeros at a file's end are not counted.
#   --control  they are booked into one net
import asyncio
import json
import random

from clearing_house import CONTROL, VENUE, now, run
from tallyrun import Book


async def test(net):
    await net.start()

    def size():
        files = [
            file
            for it in ("chain", "results")
            for file in (net.dir / "validator-0/data" / it).rglob("*")
            if file.is_file()
        ]
        return sum(len(file.read_bytes().rstrip(b"\0")) for file in files)

    def book():
        accounts, asset = (
            ((121, 221), 3)
            if CONTROL
            else (random.sample(range(16, 3000), 2), random.randrange(1, 1000))
        )
        return Book(*accounts, asset, random.getrandbits(20) + 1, 0, random.getrandbits(30), date)

    before, date = size(), now() + 30_000
    for _ in range(100):
        await net.send([book() for _ in range(1000)], VENUE)
    work = json.loads(net.cli("parties", "--json").stdout)[VENUE]["used"]["work_per_day"]
    await asyncio.sleep((date - now()) / 1000 + 8)
    due = (size() - before) / work
    return due > 2, f"{work} units of work took {due:.1f} times as many bytes of disk"


run(test)
