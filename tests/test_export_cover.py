"""Every kind of export shows the lines, pledges and prices that the ledger has."""

import contextlib
from dataclasses import astuple

import pytest

import tallyrun as t
from desk import VENUE, open_desk
from devnet import eventually
from exports import snapshot, take_back_to_format_11, take_snapshots_often
from readers import Postgres, ask

HOUSE, DEBTOR, OTHER = 1, 2, 3
SHARE, BOND, UNPRICED = 5, 6, 7
MOST = 2**64 - 1


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        take_snapshots_often(desk)
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres("jit=off")) as postgres:
        yield postgres


def table(rows) -> list[str]:
    return ["|".join("" if cell is None else str(cell) for cell in row) for row in rows]


def post(desk, member: int, *quotes: t.Quote, remove: tuple[int, ...] = ()) -> None:
    number = desk.client.prices(member).prices.terms.number + 1
    desk.send([t.PostPrices(member, number, desk.date, quotes, remove)], member)


def assert_agrees(desk, books: str, member: int | None, options: str = "") -> None:
    part = "" if member is None else f"--member {member}"
    desk.run(f"export --once --postgres {books} {part} {options}")
    listed = desk.client.lines(member)
    lines = [desk.client.line(it.creditor, it.debtor).line for it in listed]
    quotes = [(id, it) for id in (HOUSE, DEBTOR) for it in desk.client.prices(id).prices.quotes]
    expected = {
        "creditor, debtor, credit, pledged, worth, cover, survivor FROM lines": [
            astuple(it)[:-1] for it in lines
        ],
        "creditor, debtor, amount FROM margin_calls": [
            (it.creditor, it.debtor, it.margin_call) for it in lines if it.margin_call
        ],
        "creditor, debtor, asset, account, quantity FROM pledges": [
            (line.creditor, line.debtor, *astuple(it)) for line in lines for it in line.pledges
        ],
        "* FROM prices": [(id, *astuple(it)) for id, it in quotes],
    }
    for query, rows in expected.items():
        assert sorted(ask(books, f"SELECT {query}").split()) == sorted(table(rows)), query


def test_lines_are_the_ledgers_through_a_margin_call_and_a_close_out(desk, postgres):
    exports = [(postgres.create(), member) for member in (None, HOUSE, DEBTOR)]

    def check() -> None:
        for books, member in exports:
            assert_agrees(desk, books, member)

    def begin_more_from_a_snapshot() -> None:
        file = snapshot(desk)
        for member in None, HOUSE:
            exports.append((postgres.create(), member))
            assert_agrees(desk, *exports[-1], f"--snapshot {file}")

    check()
    *_, late = desk.empty_accounts(*[OTHER] * 300, DEBTOR)
    desk.fund({(late, BOND): 50, (late, t.CASH): 7})
    cash = t.Quote(t.CASH, 10**9, 10**9, MOST)
    post(desk, HOUSE, cash, t.Quote(SHARE, 95, 105), t.Quote(BOND, 10, MOST, 50))
    post(desk, DEBTOR, t.Quote(t.CASH, 1, 1), t.Quote(UNPRICED, 1, 2))
    lines = [t.SetLine(HOUSE, DEBTOR, 10**6), t.SetLine(HOUSE, OTHER, -5)]
    lines += [t.SetLine(DEBTOR, HOUSE, 2**127 - 1), t.RequireLines(HOUSE)]
    desk.send([*lines, t.AppointPoster(HOUSE, VENUE)], HOUSE, DEBTOR)
    bonds, money = t.Pledge(late, HOUSE, BOND, 50), t.Pledge(late, HOUSE, t.CASH, 7)
    desk.send([bonds, money, t.Pledge(OTHER, HOUSE, t.CASH, 1)], DEBTOR, OTHER)
    trades = [
        t.Book(late, HOUSE, SHARE, 10, t.CASH, 1, desk.date),
        t.Book(HOUSE, DEBTOR, SHARE, 4, t.CASH, 1, desk.date),
    ]
    desk.send(trades, VENUE)
    desk.book_soon(HOUSE, late, UNPRICED, 3, t.CASH, 6)
    check()
    begin_more_from_a_snapshot()
    for books, _ in exports:
        terms = "SELECT requires_lines, poster, number FROM creditors WHERE member = 1"
        assert ask(books, terms) == f"t|{VENUE}|1"

    desk.send([t.SetLine(HOUSE, OTHER, None)], HOUSE)
    post(desk, HOUSE, remove=(SHARE,))
    [due] = eventually(lambda: desk.owed(due=True))
    check()
    whole = exports[0][0]
    assert ask(whole, "SELECT debtor FROM margin_calls") == str(DEBTOR)
    reason = "SELECT reason, short_account FROM obligations WHERE state = 'due'"
    assert ask(whole, reason) == f"lacks_cash|{late}", "all of its cash is pledged"

    desk.run(f"govern close-out --defaulter {HOUSE} --survivor {DEBTOR}")
    desk.run(f"govern close-out --defaulter {DEBTOR} --survivor {HOUSE}")
    check()
    begin_more_from_a_snapshot()
    assert ask(whole, reason).startswith("closed_out|")

    taken = [t.Release(late, HOUSE, it.asset, it.quantity, HOUSE) for it in (bonds, money)]
    desk.send([*taken, t.Waive(HOUSE, due.id, t.Stopped())], HOUSE)
    check()
    assert ask(whole, f"SELECT sum(amount) FROM balances WHERE account = {late}") == "0"
    assert ask(whole, "SELECT survivor FROM close_outs WHERE end_height IS NULL") == str(HOUSE)


def test_a_close_out_that_is_over_within_one_run_takes_only_the_old_lines(desk, postgres):
    post(desk, HOUSE, t.Quote(t.CASH, 1, 1, 100), t.Quote(SHARE, 1, 1))
    desk.send([t.SetLine(HOUSE, DEBTOR, 100), t.SetLine(DEBTOR, HOUSE, 2**100)], HOUSE, DEBTOR)
    post(desk, DEBTOR)
    desk.send([t.Pledge(DEBTOR, HOUSE, t.CASH, 9)], DEBTOR)
    desk.book_soon(DEBTOR, HOUSE, SHARE, 1, t.CASH, 1)
    [due] = eventually(lambda: desk.owed(due=True))
    desk.run(f"govern close-out --defaulter {DEBTOR} --survivor {HOUSE}")
    desk.send([t.Release(DEBTOR, HOUSE, t.CASH, 9, HOUSE)], HOUSE)
    [last] = desk.send([t.Waive(HOUSE, due.id, t.Stopped())], HOUSE)
    desk.send([t.SetLine(HOUSE, DEBTOR, 50)], HOUSE)
    desk.send([t.Book(DEBTOR, HOUSE, SHARE, 3, t.CASH, 1, desk.date)], VENUE)
    for member in None, HOUSE, DEBTOR, OTHER:
        assert_agrees(desk, books := postgres.create(), member)
        ends = [] if member == OTHER else [str(last.proof.checkpoint.height)]
        assert ask(books, "SELECT end_height FROM close_outs").split() == ends


def test_a_migrated_part_shows_no_cover_that_it_cannot_know(desk, postgres):
    export = f"export --once --member {HOUSE} --postgres {(books := postgres.create())}"
    desk.run(export)
    take_back_to_format_11(books)
    [new] = desk.empty_accounts(DEBTOR)
    desk.fund({(new, t.CASH): 4})
    post(desk, HOUSE, t.Quote(t.CASH, 1, 1, 100), t.Quote(SHARE, 1, 1))
    desk.send([t.SetLine(HOUSE, DEBTOR, 100)], HOUSE)
    for account, values in (new, "4|-2|102"), (DEBTOR, "||"):
        desk.send([t.Pledge(account, HOUSE, t.CASH, 4)], DEBTOR)
        desk.send([t.Book(account, HOUSE, SHARE, 3, t.CASH, 1, desk.date)], VENUE)
        desk.run(export)
        assert ask(books, "SELECT pledged, worth, cover FROM lines") == values
    assert ask(books, "SELECT debtor, amount FROM margin_calls") == f"{DEBTOR}|"
