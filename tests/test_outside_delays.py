"""The check from outside tells its own delays from a validator's."""

import asyncio
import runpy
import socket
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp

CHECK = Path(__file__).parent / "outside"


def test_delays_of_the_checker_add_up_during_a_request(monkeypatch):
    monkeypatch.syspath_prepend(CHECK)
    net = object.__new__(runpy.run_path(str(CHECK / "outside.py"))["Net"])
    net.lateness = 0
    net.o = SimpleNamespace(groups=False)
    net.note = lambda *_, **__: None

    async def ask_with_slow_turns(url):
        status = {"health": {"healthy": True}, "oldest": 1}
        node = SimpleNamespace(
            url=url, status=status, p=0, life=1, upsets=0, paused=False, unwell=False
        )
        async with aiohttp.ClientSession() as net.http:
            sampling = asyncio.create_task(net.machine())
            asking = asyncio.create_task(net.ask(node, "read", "latest?", None, headers={}))
            while not asking.done():
                time.sleep(0.4)
                await asyncio.sleep(0)
            sampling.cancel()
            return asking.result()

    with socket.create_server(("127.0.0.1", 0)) as silent:
        answer = asyncio.run(ask_with_slow_turns(f"http://127.0.0.1:{silent.getsockname()[1]}"))
    assert answer["unanswered"] and answer["own_delay"] > 1
