"""Proceeds go to the earliest trade that lacks them, however many trades are due."""

import pytest

import tallyrun as t
from desk import Desk, in_seconds, open_desk
from devnet import eventually

DAY = 86_400_000
DEALER = 20


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        yield desk


def match(desk: Desk, trades: list[tuple[int, int, int, int, int]]) -> None:
    """Each has a seller's and a buyer's account, an asset, a quantity and its days of delay."""
    now, sides = in_seconds(0), []
    for nth, (seller, buyer, asset, quantity, days) in enumerate(trades):
        members = [account if account < 10 else DEALER for account in (seller, buyer)]
        terms = asset, quantity, quantity * 100_00, f"T{nth}@{desk.date}", desk.date
        sale = t.Instruction(members[0], t.Side.DELIVER, seller, members[1], *terms)
        purchase = t.Instruction(members[1], t.Side.RECEIVE, buyer, members[0], *terms)
        sides += [side.dated(now - days * DAY) for side in (sale, purchase)]
    for start in range(0, len(sides), 400):
        desk.send(sides[start : start + 400], 5, 6, 7, 8, 9, DEALER)
    eventually(lambda: len(desk.owed(due=True)) == len(trades))


def test_the_proceeds_of_many_sales_pay_for_as_many_late_purchases(desk):
    [dealer] = desk.empty_accounts(DEALER)
    desk.fund({(dealer, 3): 100})
    match(desk, [*[(7, dealer, 1, 1, 2), (dealer, 8, 3, 1, 1)] * 100, (9, dealer, 2, 100, 0)])
    with desk.settler():
        eventually(lambda: desk.holdings(dealer).keys() <= {1, 2})
    assert desk.holdings(dealer) == {1: 100}


def test_proceeds_go_to_the_earlier_purchase_beside_more_trades_than_one_envelope_holds(desk):
    dealers = desk.empty_accounts(*[DEALER] * 20)
    desk.fund({(dealer, 3): 10 for dealer in dealers})
    trades = [(5, 6, 3, 1, 0)] * 600
    for dealer in dealers:
        trades += [(7, dealer, 1, 10, 1), (dealer, 8, 3, 10, 0), (9, dealer, 3, 9, 0)]
    match(desk, trades)
    with desk.settler():
        eventually(lambda: not desk.owed(8) and not desk.owed(5))
        eventually(lambda: all(t.CASH not in desk.holdings(dealer) for dealer in dealers))
    assert [desk.holdings(dealer) for dealer in dealers] == [{1: 10}] * 20
