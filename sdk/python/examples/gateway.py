"""A broker's gateway: `gateway.py NETWORK MEMBER DROP_COPY FOLDER`. Kill it, or delete FOLDER."""

import asyncio
import sqlite3
import sys
from decimal import Decimal
from pathlib import Path

import tallyrun as t

MEMBER, DROP_COPY, FOLDER = int(sys.argv[2]), Path(sys.argv[3]), Path(sys.argv[4])
CLIENT = t.Client.open(sys.argv[1], home=MEMBER % 4)
ASSETS = {asset.symbol: number for number, asset in enumerate(CLIENT.genesis.assets)}


async def send(outbox: t.Outbox, fix: dict[str, str]) -> None:
    account, quantity, until = int(fix["1"]), int(fix["32"]), int(fix["126"])
    parties = MEMBER, t.Side.RECEIVE if fix["54"] == "1" else t.Side.DELIVER, account
    terms = int(fix["375"]), ASSETS[fix["55"]], quantity, int(Decimal(fix["31"]) * quantity * 100)
    trade = t.Instruction(*parties, *terms, f"{fix['880']}@{until}", until)
    commission = t.Transfer(account, MEMBER, t.CASH, int(Decimal(fix.get("12", 0)) * 100))
    entries: list[t.Transaction] = [trade, commission] if commission.quantity else [trade]
    await outbox.send(fix["17"], [t.Entry(fix["17"], False, entry) for entry in entries])


async def book(books: sqlite3.Connection) -> None:
    books.execute("CREATE TABLE IF NOT EXISTS books (notice, execution, ending)")
    [first] = books.execute("SELECT coalesce(max(notice) + 1, 0) FROM books").fetchone()
    async for notice in (certified.notice async for certified in CLIENT.notices(MEMBER, first)):
        rows = [(notice.number, end.reference, type(end.end).__name__) for end in notice.endings]
        books.executemany("INSERT INTO books VALUES (?, ?, ?)", rows).connection.commit()


async def main() -> None:
    outbox = t.Outbox(FOLDER, CLIENT, MEMBER, DROP_COPY.stem, [t.SecretKey.development(MEMBER)])
    async with CLIENT, outbox, asyncio.TaskGroup() as tasks:
        tasks.create_task(book(sqlite3.connect(FOLDER / "books.db")))
        with DROP_COPY.open() as file:
            while True:
                line = file.readline()
                while not line.endswith("\n"):
                    await asyncio.sleep(0.025)
                    line += file.readline()
                await outbox.room()
                fields = (field.split("=", 1) for field in line.strip().split("|"))
                tasks.create_task(send(outbox, dict(fields)))


asyncio.run(main())
