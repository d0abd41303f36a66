"""A member posts true and false shares. Validators must pass on the true ones, and no others."""

import asyncio
import collections
import time
from collections.abc import Callable

from nacl.exceptions import BadSignatureError
from wire import H, Wire, uv

MUST_SEE = ["false shares posted", "shares from another validator"]
MEMBER, VICTIM = 44, 45


def claim(net, party: int, time_ms: int, part: int) -> bytes:
    return b"\x08tallyrun" + H(b"share", net.network + uv(party, time_ms, part))


def is_true(net, party: int, time_ms: int, part: int, signature: bytes) -> bool:
    try:
        net.keys[party].verify_key.verify(claim(net, party, time_ms, part), signature)
    except (BadSignatureError, KeyError):
        return False
    return True


async def work(net) -> None:
    def listed(wire: Wire) -> dict:
        shares = wire.many(lambda: (wire.int(), wire.int(), wire.int(), wire.take(64)))
        return {"a": "shares", "shares": [[*it[:3], is_true(net, *it)] for it in shares]}

    while await asyncio.sleep(0.3) or net.running():
        party = net.pick.choice([MEMBER, MEMBER, VICTIM])
        own = [party, int(time.time() * 1000), net.pick.randrange(2**16)]
        signature = net.keys[MEMBER].sign(claim(net, *own)).signature
        exchange = uv(1, *own) + signature + uv(0, 0)
        net.spawn(net.ask(net.anyone(), "shares", "shares?", listed, exchange, own=own))


def judge(answers: list[dict], flag: Callable, seen: collections.Counter) -> None:
    exchanges = [it for it in answers if it["op"] == "shares"]
    posted_at = {tuple(it["own"]): it["v"] for it in exchanges}
    for exchange in exchanges:
        seen["false shares posted"] += exchange["own"][0] == VICTIM and exchange["a"] == "shares"
        for *share, verifies in exchange.get("shares", ()):
            if not verifies:
                flag("P7 an answer that does not verify", exchange, share=share)
            seen["shares from another validator"] += (
                posted_at.get(tuple(share), exchange["v"]) != exchange["v"]
            )


def forge(record: list[dict]) -> None:
    place, exchange = next(it for it in enumerate(record) if it[1].get("a") == "shares")
    record[place] = exchange | {"shares": [[VICTIM, 0, 0, False]]}


PLANTS = [("P7 an answer that does not verify", forge)]
