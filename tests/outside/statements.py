"""Asks `tallyrun statement` for positions at past closes, and compares them with the serial ledger."""
import asyncio, collections, json, time

from wire import *

PERIOD_MS = 2000
HISTORY = dict(closings=6, closing_period_ms=PERIOD_MS)
MUST_SEE = ["statements of members", "statements of accounts", "statements at a named time", "statements with a hold", "statements with opened accounts", "altered statements refused",
            "turns read by their heads"]
DONE, ERROR, NO_ANSWER, EPOCH_HAS_ENDED = 0, 1, 6, 7


def accounts_in(statement: dict) -> list:
    def amounts(holdings): return [[int(it["asset"]), int(it["amount"])] for it in holdings]
    accounts = (it for accounts in statement["sets"] for it in accounts["accounts"])
    return [[int(id), int(it["member"]), amounts(it["holdings"]), amounts(it.get("held", ())), it["frozen"]] for id, it in accounts]


async def verify(net, statement: dict, name: str) -> int:
    path = net.dir / f"{name}.json"
    path.write_text(json.dumps(statement))
    code = (await net.command("verify", path))[0]
    return (await net.command("verify", path, "--renew", "--timeout", "10s"))[0] if code == EPOCH_HAS_ENDED else code


async def work(net) -> None:
    pick = net.pick
    while await asyncio.sleep(.3) or net.running():
        holder = pick.choice([("--member", pick.randrange(6)), ("--member", pick.randrange(100)), ("--account", pick.choice(POOL))])
        at = pick.choice([None, (int(time.time() * 1000) // PERIOD_MS - pick.randrange(5)) * PERIOD_MS - 1])
        began = time.time()
        code, statement, said = await net.command("statement", *holder, *("--at", at) * bool(at), "--validator", net.anyone().id, "--timeout", "3s")
        if code:
            net.note("no statement", holder=holder, at=at, t0=began, code=code, said=said)
            continue
        told = dict(holder=holder, at=at, t0=began, h=int(statement["checkpoint"]["height"]), accounts=accounts_in(statement), verified=await verify(net, statement, "statement"))
        listed = pick.choice(statement["sets"])["accounts"]
        if holder[0] == "--member" and pick.random() < .5:
            listed.pop(pick.randrange(len(listed)))
        elif holdings := pick.choice(listed)[1]["holdings"]:
            holdings[0]["amount"] = str(int(holdings[0]["amount"]) + 1)
        else:
            listed[0][1]["frozen"] ^= True
        net.note("statement", **told, altered=await verify(net, statement, "altered"))


async def read_turns(net) -> None:
    """Asks for turns that have lately run, by their heads."""
    while await asyncio.sleep(.5) or net.running():
        heads = {e["id"]: e["rows"][0][-1] for e in net.sent[-2000:] if e["rows"][0][0] == TURN}
        blocks = (net.chain[h] for h in range(net.top - 20, net.top) if h in net.chain)
        if ran := [(id, block["h"]) for block in blocks for id, _, codes, _ in block["results"] if id in heads and codes[0] == "0"]:
            id, height = net.pick.choice(ran)
            await net.ask(net.anyone(), "turn", f"turns/{heads[id]}?height={height}", Wire.turn, id=id, height=height, sent=net.bodies[id].hex())


def judge_turns(answers: list[dict], place: dict, flag, seen: collections.Counter) -> None:
    for it in (it for it in answers if it["a"] == "turn"):
        seen["turns read by their heads"] += 1
        if (it["about"], it["h"], it["body"]) != (it["id"], it["height"], it["sent"]) or not it["sound"] or place[it["id"]][:2] != (it["h"], it["first"]):
            flag("P3 a read of a turn is not the one that ran", it, body=None, sent=None)


def judge_failure(it: dict, zero: float, lasts, flag, seen: collections.Counter) -> None:
    """A quorum that has been sound since before the close must still have it, and so must answer."""
    seen["statements that failed"] += 1
    close = it["at"] / 1000 if it["at"] else it["t0"] - PERIOD_MS / 1000
    is_kept = zero + 5 < close and it["t"] - close < (HISTORY["closings"] - 1) * PERIOD_MS / 1000
    if it["code"] not in (ERROR, NO_ANSWER):
        flag("P3 a read of a statement ends in a way that it must not", it)
    elif is_kept and lasts(close - 1, it["t"]) == it["t"]:
        flag("P3 a client got no statement, with a sound quorum", it)


def judge(it: dict, times: tuple[int, int], model, flag, seen: collections.Counter) -> None:
    """`model` is the serial ledger at the statement's height, and `times` are those of that block and the next."""
    def object_to(what, **more): flag(f"P3 a read of a statement {what}", it, accounts=None, **more)
    kind, id = it["holder"]
    ids = range(id, model.accounts, 100) if kind == "--member" else [id]
    expected = json.loads(json.dumps([[account, account % 100, *model.read(account)] for account in ids]))
    opened = model.state.get((id, "opened"), 0) if kind == "--member" else 0  # nobody pays into those
    got = it["accounts"][:len(expected)] + [account[1:] for account in it["accounts"][len(expected):]]
    if got != expected + [[id, [], [], False]] * opened:
        object_to("differs from the serial ledger", listed=len(got), expected=len(expected) + opened)
    if it["at"] and not times[0] <= it["at"] < times[1]:
        object_to("is of another time", times=times)
    if times[0] // PERIOD_MS == times[1] // PERIOD_MS:
        object_to("is of no close", times=times)
    seen["statements whose renewal had no answer"] += it["verified"] == NO_ANSWER
    if it["verified"] not in (DONE, NO_ANSWER):
        object_to("does not verify")
    if it["altered"] != ERROR:
        object_to("verifies after it was altered, or is not refused as false")
    seen.update({f"statements of {kind[2:]}s": 1, "statements at a named time": bool(it["at"]), "statements with a hold": any(account[3] for account in expected),
                 "statements with opened accounts": bool(opened), "altered statements refused": it["altered"] == ERROR})


def rewrite(change):
    def plant(record: list[dict]) -> None:
        record[:] = [event | change(event) if event["k"] == "statement" else event for event in record]
    return plant


def fail_each(code: int):
    def plant(record: list[dict]) -> None:
        record += [it | dict(k="no statement", code=code) for it in record if it["k"] == "statement"]
    return plant


def swap_turns(record: list[dict]) -> None:
    record[:] = [it | dict(body="00") if it.get("a") == "turn" else it for it in record]


PLANTS = [
    ("P3 a client got no statement", fail_each(NO_ANSWER)),
    ("P3 a read of a statement ends in", fail_each(-6)),
    ("P3 a read of a statement is of no close", rewrite(lambda it: dict(h=it["h"] - 1))),
    ("P3 a read of a statement does not verify", rewrite(lambda it: dict(verified=EPOCH_HAS_ENDED))),
    ("P3 a read of a statement verifies after", rewrite(lambda it: dict(altered=EPOCH_HAS_ENDED))),
    ("P3 a read of a turn", swap_turns),
    ("P3 a read of a statement differs", rewrite(lambda it: dict(accounts=it["accounts"][:-1]))),
    ("P3 a read of a statement differs", rewrite(lambda it: dict(accounts=[[*account[:3], [], account[4]] for account in it["accounts"]]))),
    ("P3 a read of a statement is of another", rewrite(lambda it: dict(h=it["h"] - 1))),
    ("P3 a read of a statement verifies after", rewrite(lambda it: dict(altered=0))),
]
