"""CL4. Closing a Python client while a task retries an envelope freezes the whole event loop.

The task does what docs/python.md says: it submits again for as long as the verdict is Unknown.
The program leaves `async with Client(...)` while that payment is on its way, as at a shutdown.
--control: it cancels the task first.
"""

import subprocess

import sdk_network

PROGRAM = """
import asyncio, sys
from tallyrun import CASH, Client, SecretKey, Transfer, Unknown

async def pay(client, envelope):
    while isinstance(await client.submit(envelope), Unknown):
        pass

async def main():
    async with Client.open("devnet") as client:
        envelope = client.sign([Transfer(100, 101, CASH, 1)], [SecretKey.development(0)])
        task = asyncio.create_task(asyncio.wait_for(pay(client, envelope), 3))
        await asyncio.sleep(0.005)
        if sys.argv[1] == "cancel":
            task.cancel()
    await asyncio.sleep(0.1)  # The rest of the shutdown, such as closing a database.

asyncio.run(main())
"""


def main():
    with sdk_network.devnet() as folder:
        command = [sdk_network.PYTHON, "-c", PROGRAM, "cancel" if sdk_network.CONTROL else "leave"]
        try:
            subprocess.run(command, cwd=folder, timeout=12, check=True)
        except subprocess.TimeoutExpired:
            return "the program still spins after 12 s, and its own timeout of 3 s never fired"


sdk_network.conclude(main)
