"""No list of the command line prints the count of a page as if it were a total."""

import re

import pytest

import tallyrun as t
from desk import VENUE, in_seconds, open_desk
from devnet import eventually
from test_clearing_settler import relay_before

TOTAL = re.compile(r": \d+$")


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        yield desk


def test_only_a_whole_list_has_a_total(desk):
    desk.send([t.Book(120, 121, asset, 1, t.CASH, 1, desk.date) for asset in (1, 2, 3)], VENUE)
    terms = (20, t.Side.DELIVER, 120, 21, 121, 1, 100)
    desk.send([t.Instruction(*terms, f"T{nth}@{desk.date}", desk.date) for nth in range(3)], 20)
    eventually(lambda: len(desk.json("instructions 20")["own"]) == 3)
    for command in ("obligations 20", "instructions 20"):
        first = desk.run(f"{command} --limit 2").splitlines()
        last = desk.run(f"{command} {first[-1].partition('add ')[2]}").splitlines()
        assert desk.run(command).splitlines()[0].endswith(": 3")
        assert first[0].endswith("on this page: 2 shown")
        assert last[0].endswith("on this page: 1 shown")
        assert not any(map(TOTAL.search, first + last))


def test_a_page_that_settles_while_it_is_read_does_not_hide_the_fails_behind_it(desk):
    date = in_seconds(5)
    funded = [t.Book(0, 120, asset, 1, t.CASH, 1, date) for asset in (1, 2)]
    fail = t.Book(100, 120, 999, 1, t.CASH, 1, date)
    desk.send([*funded, fail], VENUE)
    eventually(lambda: len(desk.owed(due=True)) == 3)
    unsettled = [book.net for book in funded]

    def settle_the_page(path, body):
        if path.startswith("/v1/obligations") and unsettled:
            desk.send([t.Settle(tuple(map(t.Leg, unsettled)))], VENUE)
            unsettled.clear()
            eventually(lambda: len(desk.network.get(0, "/v1/obligations")) == 1)
        return body

    with relay_before(desk, 0, settle_the_page):
        listed = desk.run("obligations 20 --due --limit 2")
    assert not unsettled
    assert listed.startswith("obligations: 1\n") and fail.net.hex() in listed
