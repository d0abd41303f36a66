"""A development network of four validators, with settlers, for the scripts beside this file."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from tallyrun import Certified, Client, Instruction, Obligation, SecretKey, Side

BINARY = os.path.abspath(os.environ.get("TALLYRUN", "target/release/tallyrun"))
CONTROL = "--control" in sys.argv
DAY = 86_400_000
VENUE = 100
key = SecretKey.development


def now():
    return int(time.time() * 1000)


class Net:
    def __init__(s):
        s.tmp = Path(tempfile.mkdtemp(prefix="tallyrun-"))
        s.dir, s.processes, s.names = s.tmp / "net", [], 0

    def spawn(s, name, *args):
        with open(s.tmp / f"{name}.log", "a") as log:
            s.processes.append(
                subprocess.Popen(
                    [BINARY, *map(str, args)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            )
        return s.processes[-1]

    def log(s, name):
        return (s.tmp / f"{name}.log").read_text()

    async def wait_for(s, name, text):
        for _ in range(600):
            if text in s.log(name):
                return
            await asyncio.sleep(0.1)
        raise RuntimeError(f"{name} did not start: {s.log(name)}")

    async def start(s, *args, accounts=3000):
        port = ["--port", os.environ["PORT"]] if "PORT" in os.environ else []
        s.devnet = s.spawn(
            "devnet", "devnet", "--dir", s.dir, "--accounts", accounts, "--no-settler", *port, *args
        )
        await s.wait_for("devnet", "Ctrl-C stops")
        s.client = Client.open(s.dir)

    def cli(s, *args, timeout=60):
        return subprocess.run(
            [BINARY, *map(str, args), "--network", s.dir],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    async def settler(s, name="settler", validator=0, *args):
        process = s.spawn(name, "settler", "--network", s.dir, "--validator", validator, *args)
        await s.wait_for(name, "settling for")
        return process

    async def send(s, entries, *parties, expect=("settled", "pending", "matched")):
        verdict = await s.client.submit(
            s.client.sign(entries, [key(it) for it in dict.fromkeys(parties)])
        )
        assert isinstance(verdict, Certified), verdict
        outcomes = [it.name.lower() for it in verdict.outcomes]
        assert expect is None or set(outcomes) <= set(expect), outcomes
        return outcomes

    def trade(s, seller, buyer, asset, quantity, cash, settle_at, **terms):
        """The two sides of a dated trade, and the id of its own obligation."""
        s.names += 1
        until = now() + 600_000
        name, members = f"T{s.names}@{until}", (seller % 100, buyer % 100)
        sides = [
            Instruction(a % 100, side, a, b % 100, asset, quantity, cash, name, until).dated(
                settle_at, **terms
            )
            for a, b, side in [(seller, buyer, Side.DELIVER), (buyer, seller, Side.RECEIVE)]
        ]
        return sides, Obligation.id_of_trade(members, name)

    async def balance(s, account, asset=0):
        return (await s.client.account(account)).balance(asset)

    async def owed(s, member=None):
        await s.client.account(0)
        found, after = {}, None
        while page := await s.client.obligations(member, after=after):
            found, after = found | {it.obligation.id: it.obligation for it in page}, page[-1].place
        return found

    def stop(s):
        for process in reversed(s.processes):
            if process.poll() is None:
                process.send_signal(signal.SIGCONT)
                process.send_signal(signal.SIGTERM)
                try:
                    process.wait(15)
                except subprocess.TimeoutExpired:
                    os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(s.tmp, ignore_errors=True)


def run(test):
    """`test` returns whether the bug showed, and what was seen."""
    net = Net()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug, text = asyncio.run(asyncio.wait_for(test(net), 900))
        code, text = int(bool(is_bug)), ("BUG: " if is_bug else "OK: ") + text
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"COULD NOT RUN: {error!r}"
    finally:
        net.stop()
    print(text, flush=True)
    os._exit(code)
