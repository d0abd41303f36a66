"""CL1. A forked Python process makes clients of its own, and crashes or hangs.

The parent has read one balance with a client that it keeps open. --control: it has not used that.
"""

import collections
import subprocess

import sdk_network

PROGRAM = """
import asyncio, os, resource, signal, sys
from tallyrun import CASH, Client, SecretKey, Transfer

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
key = SecretKey.development(0)
parent = Client.open("devnet", reader=key)
if sys.argv[1] == "used":
    asyncio.run(parent.account(100))

async def job():
    async with Client.open("devnet", reader=key) as client:
        await client.submit(client.sign([Transfer(100, 101, CASH, 1)], [key]), timeout=2)

workers = []
for _ in range(8):
    if (pid := os.fork()) == 0:
        signal.alarm(15)  # Three calls of at most 2 s each.
        for _ in range(3):
            asyncio.run(job())
        os._exit(0)
    workers.append(pid)
print(*(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in workers))
"""


def main():
    names, ends = (
        {"0": "fine", "-11": "SIGSEGV", "-6": "SIGABRT", "-14": "hung"},
        collections.Counter(),
    )
    with sdk_network.devnet() as folder:
        command = [sdk_network.PYTHON, "-c", PROGRAM, "unused" if sdk_network.CONTROL else "used"]
        for _ in range(3):
            parents = [
                subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True)
                for _ in range(4)
            ]
            for parent in parents:
                ends.update(names.get(end, end) for end in parent.communicate()[0].split())
    print("workers:", dict(ends))
    if ends.total() != 96:
        raise RuntimeError("a parent failed")
    if bad := ends.total() - ends["fine"]:
        return f"{bad} of {ends.total()} forked workers crashed, or hung beyond their timeouts"


sdk_network.conclude(main)
