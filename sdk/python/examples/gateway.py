"""A broker's gateway: `gateway.py NETWORK MEMBER DROP_COPY FOLDER`. Kill it, or delete FOLDER."""

import asyncio
import sqlite3
import sys
from decimal import Decimal
from pathlib import Path

import tallyrun as t

MEMBER, DROP_COPY, FOLDER = int(sys.argv[2]), Path(sys.argv[3]), Path(sys.argv[4])
CLIENT = t.Client.open(sys.argv[1], home=MEMBER % 4)
OUTBOX = t.Outbox(FOLDER, CLIENT, MEMBER, DROP_COPY.stem, [t.SecretKey.development(MEMBER)])
ASSETS = {asset.symbol: number for number, asset in enumerate(CLIENT.genesis.assets)}
ENDS: dict[tuple[str, t.Instruction], asyncio.Future[object]] = {}


async def send(books: sqlite3.Connection, fix: dict[str, str]) -> None:
    name, account, quantity, until = fix["17"], int(fix["1"]), int(fix["32"]), int(fix["126"])
    parties = MEMBER, t.Side.RECEIVE if fix["54"] == "1" else t.Side.DELIVER, account
    terms = int(fix["375"]), ASSETS[fix["55"]], quantity, int(Decimal(fix["31"]) * quantity * 100)
    key = name, (trade := t.Instruction(*parties, *terms, f"{fix['880']}@{until}", until))
    end = (await OUTBOX.send(name, [t.Entry(name, False, trade)])).outcomes[0].name.title()
    end = type(await ENDS.setdefault(key, asyncio.Future())).__name__ if end == "Pending" else end
    fee = t.Transfer(account, MEMBER, t.CASH, int(Decimal(fix.get("12", 0)) * 100))
    paid = await OUTBOX.send(f"{name}|fee", [fee]) if end == "Settled" and fee.quantity else None
    books.execute("REPLACE INTO books VALUES (?, ?, ?)", (name, end, paid and paid.outcomes[0]))


async def follow() -> None:
    async for end in (end async for told in CLIENT.notices(MEMBER) for end in told.notice.endings):
        ENDS.setdefault((end.reference, end.instruction), asyncio.Future()).set_result(end.end)


async def main() -> None:
    async with CLIENT, OUTBOX, asyncio.TaskGroup() as tasks:
        books, file = sqlite3.connect(FOLDER / "books.db"), DROP_COPY.open()
        books.execute("CREATE TABLE IF NOT EXISTS books (execution UNIQUE, ending, commission)")
        tasks.create_task(follow())
        for line in iter(file.readline, None):
            while not line.endswith("\n"):
                books.commit()
                await asyncio.sleep(0.025)
                line += file.readline()
            await OUTBOX.room()
            tasks.create_task(send(books, dict(tag.split("=", 1) for tag in line[:-1].split("|"))))


asyncio.run(main())
