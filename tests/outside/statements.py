"""Asks `tallyrun statement` for positions at past closes, and compares them with the serial ledger."""
import asyncio, collections, json, time

from wire import *

PERIOD_MS = 2000
HISTORY = dict(closings=6, closing_period_ms=PERIOD_MS)
MUST_SEE = ["statements of members", "statements of accounts", "statements at a named time", "statements with a hold", "statements with opened accounts", "altered statements refused"]


def accounts_in(statement: dict) -> list:
    def amounts(holdings): return [[int(it["asset"]), int(it["amount"])] for it in holdings]
    accounts = (it for accounts in statement["sets"] for it in accounts["accounts"])
    return [[int(id), int(it["member"]), amounts(it["holdings"]), amounts(it.get("held", ())), it["frozen"]] for id, it in accounts]


async def verify(net, statement: dict, name: str) -> int:
    path = net.dir / f"{name}.json"
    path.write_text(json.dumps(statement))
    return (await net.command("verify", path))[0]


async def work(net) -> None:
    pick = net.pick
    while await asyncio.sleep(.3) or net.running():
        holder = pick.choice([("--member", pick.randrange(6)), ("--member", pick.randrange(100)), ("--account", pick.choice(POOL))])
        at = pick.choice([None, (int(time.time() * 1000) // PERIOD_MS - pick.randrange(5)) * PERIOD_MS - 1])
        code, statement, _ = await net.command("statement", *holder, *("--at", at) * bool(at), "--validator", net.anyone().id, "--timeout", "3s")
        if code:
            continue
        told = dict(holder=holder, at=at, h=int(statement["checkpoint"]["height"]), accounts=accounts_in(statement), verified=await verify(net, statement, "statement"))
        listed = pick.choice(statement["sets"])["accounts"]
        if holder[0] == "--member" and pick.random() < .5:
            listed.pop(pick.randrange(len(listed)))
        elif holdings := pick.choice(listed)[1]["holdings"]:
            holdings[0]["amount"] = str(int(holdings[0]["amount"]) + 1)
        else:
            listed[0][1]["frozen"] ^= True
        net.note("statement", **told, altered=await verify(net, statement, "altered"))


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
    if it["verified"] not in (0, 7):  # 7: its epoch has ended since
        object_to("does not verify")
    if it["altered"] == 0:
        object_to("verifies after it was altered")
    seen.update({f"statements of {kind[2:]}s": 1, "statements at a named time": bool(it["at"]), "statements with a hold": any(account[3] for account in expected),
                 "statements with opened accounts": bool(opened), "altered statements refused": it["altered"] == 1})


def rewrite(change):
    def plant(record: list[dict]) -> None:
        record[:] = [event | change(event) if event["k"] == "statement" else event for event in record]
    return plant


PLANTS = [
    ("P3 a read of a statement differs", rewrite(lambda it: dict(accounts=it["accounts"][:-1]))),
    ("P3 a read of a statement differs", rewrite(lambda it: dict(accounts=[[*account[:3], [], account[4]] for account in it["accounts"]]))),
    ("P3 a read of a statement is of another", rewrite(lambda it: dict(h=it["h"] - 1))),
    ("P3 a read of a statement verifies after", rewrite(lambda it: dict(altered=0))),
]
