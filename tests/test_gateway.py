"""Python's `Outbox`, and the gateway of the examples, which has no other memory of what it sent."""

import asyncio
import contextlib
import random
import shutil
import sqlite3
import subprocess
import sys

import pytest

import tallyrun as t
from desk import in_seconds, open_desk
from devnet import PATIENCE, ROOT, eventually

GATEWAY = ROOT / "sdk/python/examples/gateway.py"
US, THEM, COMMISSION = 1, 2, 25
ROUNDS, EXECUTIONS = 6, 300


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path / "net", "--no-settler") as desk:
        yield desk


class Broker:
    def __init__(self, desk, member):
        self.network, self.member, self.process = desk.network.folder, member, None
        self.drop_copy = self.network / f"day-{member}.fix"
        self.folder = self.network / f"gateway-{member}"
        self.drop_copy.touch()

    def restart(self):
        self.close()
        arguments = self.network, str(self.member), self.drop_copy, self.folder
        self.process = subprocess.Popen([sys.executable, GATEWAY, *arguments])

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def executes(self, text):
        with self.drop_copy.open("a") as file:
            file.write(text)

    def books(self, column="ending"):
        assert self.process.poll() is None
        with contextlib.suppress(sqlite3.OperationalError):
            books = sqlite3.connect(f"file:{self.folder}/books.db?mode=ro", uri=True)
            with contextlib.closing(books):
                return sorted(books.execute(f"SELECT execution, {column} FROM books"))
        return []


def test_two_gateways_settle_each_execution_and_commission_once_whatever_they_lose(desk):
    assert len(GATEWAY.read_text().splitlines()) < 50
    chance, until, count = random.Random(67), in_seconds(3_600), 0
    before = desk.holdings(US)[t.CASH]
    ours, theirs = brokers = Broker(desk, US), Broker(desk, THEM)

    def trade(times):
        nonlocal count
        for number in range(count, count + times):
            terms = f"55=S102|32=1|31={chance.randint(10, 99)}.25|880=T{number}|126={until}\n"
            side = chance.choice([1, 2]) if number % 2 else 1
            line = f"35=8|17=A{number}|1=101|54={side}|375={THEM}|12=0.25|{terms}"
            # A FIX session repeats some lines.
            ours.executes(line * (2 if number % 50 == 0 else 1))
            theirs.executes(f"35=8|17=B{number}|1={THEM}|54={3 - side}|375={US}|{terms}")
        count += times

    def check():
        for broker, letter in zip(brokers, "AB", strict=True):
            eventually(lambda broker=broker: len(broker.books()) >= count)
            assert broker.books() == sorted((f"{letter}{it}", "Settled") for it in range(count))
        desk.send([t.Transfer(0, 100, t.CASH, 1)], 0)
        assert desk.holdings(US)[t.CASH] - before == COMMISSION * count

    with contextlib.closing(ours), contextlib.closing(theirs):
        theirs.restart()
        for turn in range(ROUNDS):
            victim, journal = brokers[turn % 2], brokers[turn % 2].folder / "outbox.journal"
            size = journal.stat().st_size if journal.exists() else 200
            trade(EXECUTIONS)
            victim.restart()
            eventually(lambda file=journal, size=size: file.exists() and file.stat().st_size > size)
            if turn == 2:
                desk.network.kill(US % 4)
            victim.restart()
        check()
        for broker in brokers:
            broker.close()
            shutil.rmtree(broker.folder)
            broker.restart()
        # It runs after all that the gateways could send again.
        trade(1)
        check()


def test_a_gateway_books_what_fails_and_takes_a_commission_only_for_what_has_settled(desk):
    [account], until = desk.empty_accounts(US), in_seconds(3_600)
    desk.fund({(account, t.CASH): 10_00})
    before = desk.holdings(US)[t.CASH]
    with contextlib.closing(Broker(desk, US)) as ours:
        for execution, trade, date, commission in [
            ("dear", "T1", until, "99"),
            ("first", "T2", until, "0.25"),
            ("late", "T3", in_seconds(-3_600), "0.5"),
            ("repeat", "T2", until, "1"),
            ("unmatched", "T4", until, "2"),
        ]:
            terms = f"55=S102|32=1|31=1|880={trade}|126={date}|12={commission}"
            ours.executes(f"35=8|17={execution}|1={account}|54=1|375={THEM}|{terms}\n")
        ours.restart()
        eventually(lambda: len(desk.client.instructions(US)) == 3)
        terms = THEM, t.Side.DELIVER, THEM, US, 102, 1, 1_00
        sales = [t.Instruction(*terms, f"{trade}@{until}", until) for trade in ("T1", "T2")]
        desk.send(sales, THEM)
        desk.send([t.Cancellation(US, THEM, f"T4@{until}")], US)
        eventually(lambda: len(ours.books()) == 5)
        assert dict(ours.books()) == {
            "dear": "Settled",
            "first": "Settled",
            "late": "Validity_Ended",
            "repeat": "Duplicate_Instruction",
            "unmatched": "Cancelled",
        }
        commissions = [row for row in ours.books("commission") if row[1]]
        assert commissions == [("dear", "insufficient_cash"), ("first", "settled")]
    desk.send([t.Transfer(0, 100, t.CASH, 1)], 0)
    assert desk.holdings(US)[t.CASH] - before == COMMISSION


@pytest.mark.anyio
async def test_an_outbox_answers_each_key_alone_and_says_what_is_wrong(desk, tmp_path):
    key, payment = t.SecretKey.development(3), t.Transfer(103, 104, t.CASH, 1)
    calls = {
        "sweep": [t.Transfer(3, 103, 7, 5), t.Sweep(103, 3, 7)],
        "open": [t.OpenAccount(3), t.Transfer(103, 104, t.CASH, 10**15)],
        "open again": [t.OpenAccount(3)],
        "pay": [payment],
    }
    async with t.Client(desk.network.genesis, desk.network.urls) as client:
        runs = []
        for folder in "first", "second":
            async with t.Outbox(tmp_path / folder, client, 3, "day", [key]) as outbox:
                receipts = [outbox.send(*call) for call in calls.items()]
                with pytest.raises(t.MalformedError, match="other entries"):
                    await outbox.send("pay", [payment, payment])
                with pytest.raises(t.TallyrunError, match="another process"):
                    await t.Outbox(tmp_path / folder, client, 3, "day", [key]).__aenter__()
            runs.append(await asyncio.gather(*receipts))
        for (sweep, opening, again, paid), is_repeat in zip(runs, (False, True), strict=True):
            assert opening.outcomes == (t.Outcome.SETTLED, t.Outcome.INSUFFICIENT_CASH)
            assert (opening.created, again.created, paid.created) == ((300,), (301,), ())
            assert (sweep.swept, paid.swept, paid.is_repeat) == ((5,), (), is_repeat)
        assert (await client.lookup(paid.envelope, timeout=PATIENCE)).height == paid.height

        async with t.Outbox(tmp_path / "third", client, 3, "x", [t.SecretKey(bytes(32))]) as outbox:
            with pytest.raises(t.TallyrunError, match="refuse"):
                await outbox.send("pay", [payment], timeout=PATIENCE)
