"""CL2. A BlockingClient that was made, but not used, before a fork never answers in the child.

--control: the child wraps the parent's unused Client itself.
"""

import subprocess

import sdk_network

PROGRAM = """
import os, signal, sys
from tallyrun import BlockingClient, Client

client = Client.open("devnet")
blocking = BlockingClient(client) if sys.argv[1] == "before" else None
workers = []
for _ in range(4):
    if (pid := os.fork()) == 0:
        signal.alarm(12)
        (blocking or BlockingClient(client)).account(100, timeout=2)
        os._exit(0)
    workers.append(pid)
print(*(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in workers))
"""


def main():
    with sdk_network.devnet() as folder:
        command = [sdk_network.PYTHON, "-c", PROGRAM, "after" if sdk_network.CONTROL else "before"]
        ends = subprocess.check_output(command, cwd=folder, text=True).split()
    print("the workers' exit codes (-14 is the alarm after 12 s):", ends)
    if ends != ["0"] * 4:
        return f"{4 - ends.count('0')} of 4 workers got no answer from account(timeout=2)"


sdk_network.conclude(main)
