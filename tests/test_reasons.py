"""One table of the reasons for a fail, for the command line, ISO 20022, SQL and the console."""

import contextlib
import re
from dataclasses import dataclass

import pytest
from playwright.sync_api import expect

import tallyrun as t
from desk import open_desk
from devnet import eventually
from readers import Postgres, ask
from test_partial_exports import Books

SELLER, BUYER, SUSPENDED = 1, 2, 3
SHARE, EURO = 5, 6
QUANTITY, PRICE = 10, 500


@dataclass(frozen=True)
class Case:
    seller: str = ""
    """Its reasons."""
    buyer: str = ""
    has: tuple[int, int] = (QUANTITY, PRICE)
    """What the seller has of the asset, and the buyer of the currency."""
    held: tuple[int, int] = (0, 0)
    asset: int = SHARE
    currency: int = t.CASH
    cash: int = PRICE

    @property
    def members(self):
        return SELLER, SUSPENDED if "suspended" in self.buyer else BUYER

    @property
    def reasons(self):
        """With each, 0 for the seller or 1 for the buyer."""
        return [(it, side) for side in (0, 1) for it in (self.seller, self.buyer)[side].split()]


CASES = {
    "FUNDED": Case(),
    "SHORT": Case("lacks_securities", has=(QUANTITY - 1, PRICE)),
    "POOR": Case(buyer="lacks_cash", has=(QUANTITY, PRICE - 1)),
    "BOTH": Case("lacks_securities", "lacks_cash", has=(0, 0)),
    "HELD-SHARES": Case("lacks_securities", held=(1, 0)),
    "HELD-CASH": Case(buyer="lacks_cash", held=(0, 1)),
    "SPARE": Case(has=(QUANTITY + 2, PRICE + 2), held=(2, 2)),
    "PAYMENT": Case("lacks_cash", has=(0, 0), asset=t.CASH, cash=0),
    "EUROS": Case(buyer="lacks_cash", has=(QUANTITY, 0), currency=EURO),
    "EXCHANGE": Case("lacks_cash", "lacks_cash", has=(0, 0), asset=t.CASH, currency=EURO),
    "FROZEN": Case(buyer="frozen"),
    "COLD-AND-EMPTY": Case("frozen lacks_securities", has=(0, PRICE)),
    "STOPPED": Case("stopped", "lacks_cash", has=(QUANTITY, 0)),
    "SUSPENDED": Case(buyer="suspended"),
}
# By rank: the code and the words for a reason of one's own, and for one of the counterparty's.
SAID = {
    "stopped": [("OTHR", "we have stopped it"), ("OTHR", "counterparty has stopped it")],
    "suspended": [("BLOC", "we are suspended"), ("BLOC", "counterparty is suspended")],
    "frozen": [
        ("BLOC", "we have frozen the account"),
        ("BLOC", "counterparty has frozen its account"),
    ],
    "lacks_securities": [("LACK", "we lack securities"), ("CLAC", "counterparty lacks securities")],
    "lacks_cash": [("MONY", "we lack cash"), ("CMON", "counterparty lacks cash")],
}
MEMBERS = pytest.mark.parametrize("member", [SELLER, BUYER])


def said_to(member, column):
    return {
        name: sorted({SAID[it][case.members[side] != member][column] for it, side in case.reasons})
        for name, case in CASES.items()
        if member in case.members
    }


def arrange(desk, name, case, accounts):
    trade, members = f"{name}@{desk.date}", case.members
    sides = list(enumerate([t.Side.DELIVER, t.Side.RECEIVE]))
    for own, side in sides:
        if amount := case.has[own]:
            yield t.Transfer(0, accounts[own], (case.asset, case.currency)[own], amount)
        if amount := case.held[own]:
            terms = SHARE, (amount, 99)[own], (99, amount)[own], trade, desk.date
            yield t.Instruction(members[own], side, accounts[own], 9, *terms, hold=True)
        terms = case.asset, QUANTITY, case.cash, trade, desk.date
        instruction = t.Instruction(members[own], side, accounts[own], members[1 - own], *terms)
        yield t.Entry(name, False, instruction.dated(0, currency=case.currency))


def block(desk, name, case, accounts):
    trade, members = f"{name}@{desk.date}", case.members
    for reason, own in case.reasons:
        if reason == "frozen":
            yield t.Freeze(accounts[own])
        elif reason == "stopped":
            yield t.Waive(members[own], t.Obligation.id_of_trade(members, trade), t.Stopped())


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        for name, case in CASES.items():
            accounts = desk.empty_accounts(*case.members)
            for step in arrange, block:
                desk.send(list(step(desk, name, case, accounts)), 0, *case.members)
        eventually(lambda: len(desk.owed(due=True)) == len(CASES))
        desk.run(f"govern suspend {SUSPENDED}")
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


@MEMBERS
def test_the_command_line_gives_each_reason(desk, member):
    listed = desk.json(f"obligations {member} --due")["obligations"]
    assert said_to(member, 1) == {
        it["obligation"]["trade"].split("@")[0]: sorted(reason["text"] for reason in it["reasons"])
        for it in listed
    }


@MEMBERS
@pytest.mark.parametrize("is_whole", [True, False])
def test_advices_give_each_reason_from_any_export(desk, postgres, member, is_whole):
    books = Books(desk, postgres, "" if is_whole else f"--member {member}")
    advices = books.advices(member, f"{member}-{is_whole}")
    told = (it.split(": ") for it in advices if not it.startswith("cancel "))
    codes = {name: [it for it in status.split() if it.isupper()] for name, status in told}
    assert codes == said_to(member, 0)


def test_the_view_gives_the_first_reason_and_the_first_account_that_is_short(desk, postgres):
    def row(name, case):
        ranked = sorted(case.reasons, key=lambda it: list(SAID).index(it[0]))
        short = (side for reason, side in ranked if reason.startswith("lacks"))
        return f"{name}|{ranked[0][0] if ranked else ''}|{next(short, '')}"

    query = "SELECT split_part(trade, '@', 1), reason, short_account - low_account FROM obligations"
    assert set(ask(Books(desk, postgres).url, query).split()) == {row(*it) for it in CASES.items()}


@MEMBERS
def test_the_members_page_gives_each_reason(desk, page, member):
    page.goto(f"{desk.network.urls[0]}/member.html?member=member-{member}")
    fails, words = page.locator("#fails tr:has(td)"), said_to(member, 1)
    expect(fails).to_have_count(len(words))
    for name, texts in words.items():
        shown = fails.filter(has_text=re.compile(name)).locator("[data-level]")
        assert sorted(shown.all_text_contents()) == (texts or ["funded, and waits for a settler"])
