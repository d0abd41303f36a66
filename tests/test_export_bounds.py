"""The export answers only for the times and heights that it has."""

import contextlib
import re
import subprocess

import pytest

import tallyrun as t
from desk import open_desk
from exports import snapshot, take_back_to_format_11, take_snapshots_often
from readers import Postgres, ask
from test_export_contents import moment


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        take_snapshots_often(desk)
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres("jit=off")) as postgres:
        yield postgres


def refusal(books: str, query: str) -> str:
    done = subprocess.run(["psql", books, "-XAtc", query], text=True, capture_output=True)
    assert done.returncode != 0, f"{query} gave {done.stdout!r}"
    return done.stderr


def pay(desk, account: int):
    return desk.send([t.Transfer(account, 9, t.CASH, 1)], account)[0].proof.checkpoint


def cash_at(time: int, account: int) -> str:
    return f"SELECT amount FROM balances_at({moment(time)}) WHERE (account, asset) = ({account}, 0)"


@pytest.mark.parametrize("migrates", [False, True], ids=["new", "migrated"])
def test_a_time_or_height_that_is_not_reached_is_refused_until_it_is(desk, postgres, migrates):
    books = postgres.create()
    first = pay(desk, 1)
    second = pay(desk, 1)
    cash = desk.holdings(1)[t.CASH]
    export = f"export --postgres {books} --until"
    desk.run(f"{export} {first.height}")
    if migrates:
        take_back_to_format_11(books)
        desk.run(f"{export} {first.height}")

    assert ask(books, cash_at(first.time, 1)) == str(cash + 1)
    assert ask(books, f"SELECT * FROM statement_page(1, {first.height})") == ""
    for query in (
        cash_at(first.time + 1, 1),
        cash_at(second.time, 1),
        cash_at(second.time, 10**9),
        "SELECT count(*) FROM balances_at(now())",
        "SELECT amount FROM (VALUES (now()), (now() + '1 day')) AS days (day), balances_at(day)",
        f"SELECT * FROM statement_page(1, {first.height + 1})",
    ):
        assert "the export has not reached" in refusal(books, query)

    desk.run(f"{export} {second.height}")
    assert ask(books, cash_at(second.time, 1)) == str(cash)


def test_a_time_or_height_before_the_opening_is_refused(desk, postgres):
    books = postgres.create()
    early = pay(desk, 2)
    pay(desk, 2)
    file = snapshot(desk)
    pay(desk, 2)
    desk.run(f"export --once --postgres {books} --snapshot {file}")
    for query in cash_at(early.time, 2), f"SELECT * FROM statement_page(2, {early.height})":
        assert "the export begins at" in refusal(books, query)
    assert ask(books, "SELECT count(*) FROM statement_page(2)") == "1"
    assert "is NULL" in refusal(books, "SELECT * FROM balances_at(NULL)")
    assert ask(books, "SELECT count(*) FROM statement_page(2, NULL)") == "0"


def test_every_function_that_takes_a_time_or_a_height_checks_it(desk, postgres):
    desk.run(f"export --once --postgres {(books := postgres.create())}")
    functions = """
        SELECT proname, pg_get_function_arguments(oid), pg_get_functiondef(oid) ~ 'check_exported'
        FROM pg_proc WHERE pronamespace = 'public'::regnamespace"""
    rows = [row.split("|") for row in ask(books, functions).splitlines()]
    checks = {name: check for name, takes, check in rows if re.search("time|date|height", takes)}
    assert "balances_at" in checks
    assert checks == dict.fromkeys(checks, "t")
