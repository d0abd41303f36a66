"""CL6. In an overload the client skips a trade's second side that is valid for a whole day.

The first side arrived before the date in the trade's id, as it must. The second is sent after that
date, as it may, by a client whose other envelopes keep the lanes full. --control: the date is an
hour ahead.
"""

import asyncio
import collections
import subprocess
import time

import sdk_network
from tallyrun import Client, Expired, Instruction, Outcome, SecretKey, Side, Stopped, Waive

SELLER, BUYER = SecretKey.development(0), SecretKey.development(1)


async def run(folder):
    others, waits = collections.Counter(), []
    heavy = [Waive(1, bytes([n]) * 32, Stopped()) for n in range(200)]

    async def keep_busy():
        while True:
            began = time.monotonic()
            others[type(await client.submit(client.sign(heavy, [BUYER]), timeout=40)).__name__] += 1
            waits.append(time.monotonic() - began)

    async with Client.open(folder / "devnet", lifetime=30, reader=BUYER) as client:
        date = client.now_ms + (3_600_000 if sdk_network.CONTROL else 4_000)
        terms = (101, 10, 523_00, f"T-1@{date}", client.now_ms + 86_400_000)
        sale, purchase = (
            Instruction(0, Side.DELIVER, 100, 1, *terms),
            Instruction(1, Side.RECEIVE, 101, 0, *terms),
        )
        assert (await client.submit(client.sign([sale], [SELLER]))).outcomes == (Outcome.PENDING,)
        load = [asyncio.create_task(keep_busy()) for _ in range(400)]
        await asyncio.sleep(14)
        others.clear()
        began = time.monotonic()
        verdict = await client.submit(client.sign([purchase], [BUYER]), timeout=45)
        print(f"the second side: {str(verdict)[:60]} after {time.monotonic() - began:.1f} s")
        print(f"other envelopes meanwhile: {dict(others)}, and none waited over {max(waits):.1f} s")
        for task in load:
            task.cancel()
        if isinstance(verdict, Expired):
            print("without the load:", await client.submit(client.sign([purchase], [BUYER])))
            return f"it was skipped until it expired, while {others['Certified']} others were certified"
        assert verdict.outcomes == (Outcome.SETTLED,)


def main():
    with sdk_network.devnet("--delays", "continents", "--no-settler") as folder:
        small = [f"--max-{it}-work={1 << 19}" for it in ("block", "lane")]
        command = [
            "govern",
            "set-parameters",
            "--max-skew-ms=1000",
            f"--max-uncertified-work={1 << 26}",
        ]
        subprocess.run(
            [sdk_network.TALLYRUN, *command, *small], cwd=folder, check=True, capture_output=True
        )
        time.sleep(4)
        return asyncio.run(run(folder))


sdk_network.conclude(main)
