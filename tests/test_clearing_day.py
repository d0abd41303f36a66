"""A day's trades through a clearing house, on real validators with `tallyrun settler`.

The day has a million trades, which come to 140,003 nets. Only with `--full-size` are they booked
one by one. The figures are printed.
"""

import contextlib
import os
import signal
import time
from collections import Counter

import numpy as np
import pytest

import readers
import tallyrun as t
from desk import BANK, ISSUER, VENUE, Desk, in_seconds, open_desk
from devnet import eventually
from trading_day import TradingDay

HOUSE = 102
TRUST = "--trust house"


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        desk.key(HOUSE)
        proven = desk.run(f"keys prove {HOUSE}.key --admission member").strip()
        desk.run(f"govern admit-party house member {proven}")
        appointment = t.Appoint(HOUSE, VENUE, books=True, settles=True)
        desk.send([t.GrantMandate(HOUSE, VENUE), appointment], HOUSE)
        yield desk


class Clearing:
    """A day on the ledger, where each member and the house have a new account.

    The house gives lines without credit, and has a band of 5% to either side of each price.
    """

    def __init__(self, desk: Desk, day: TradingDay) -> None:
        self.desk, self.day, self.given = desk, day, Counter()
        members, assets = day.shape
        *self.accounts, self.house = desk.empty_accounts(*range(members), HOUSE)
        unlisted = range(1_001, assets)
        desk.send([t.CreateAsset(ISSUER, f"S{asset}", 0) for asset in unlisted], ISSUER)
        desk.send([t.Issue(BANK, asset, 10**9) for asset in unlisted], ISSUER)

    def by_account(self, table: np.ndarray) -> dict[tuple[int, int], int]:
        places = np.argwhere(table).tolist()
        return {(self.accounts[row], asset): int(table[row, asset]) for row, asset in places}

    def fund(self, table: np.ndarray) -> None:
        self._give(self.by_account(table))

    def fund_the_house(self) -> None:
        """With 0.1% of the day's value."""
        self._give({(self.house, t.CASH): int(self.day.cash.sum()) // 1_000})

    def _give(self, amounts: dict[tuple[int, int], int]) -> None:
        self.desk.fund(amounts)
        self.given += by_asset(amounts)

    def book(self, one_by_one: bool) -> None:
        trades = list(self._each_trade() if one_by_one else self._each_net())
        self._secure(trades)
        self.date = in_seconds(12 + len(trades) / 8_000)
        books = [t.Book(*terms, t.CASH, cash, self.date) for *terms, cash in trades]
        self.desk.send(books, VENUE)

    def _secure(self, trades: list[tuple]) -> None:
        """Each member pledges what its trades take of its cover, from an account of its own."""
        desk, members = self.desk, range(len(self.accounts))
        bids, asks = ((self.day.price * share).astype(int).tolist() for share in (0.95, 1.05))
        shares = (f"S{n},{bids[n] / 100:.2f},{asks[n] / 100:.2f},\n" for n in range(1, len(bids)))
        rows = ["asset,bid,ask,pledge_limit\n", "USD,1,1,100000000000.00\n", *shares]
        (desk.network.folder / "bands.csv").write_text("".join(rows))
        desk.run("prices bands.csv --member house --good-for 2h")
        desk.run(f"line --member house --to {' '.join(map(str, members))} --credit 0")
        margins = Counter()
        for seller, buyer, asset, quantity, cash in trades:
            margins[seller] += max(0, quantity * asks[asset] - cash)
            margins[buyer] += max(0, cash - quantity * bids[asset])
        pledges = [t.Pledge(100 + it, HOUSE, t.CASH, margins[self.accounts[it]]) for it in members]
        desk.fund({(pledge.account, t.CASH): pledge.quantity for pledge in pledges})
        desk.send(pledges, *members)

    def _each_trade(self):
        for seller, buyer, *terms in self.day.rows():
            yield self.accounts[seller], self.house, *terms
            yield self.house, self.accounts[buyer], *terms

    def _each_net(self):
        """One that is no exchange takes a sale and a purchase."""
        for member, asset in np.argwhere(self.day.trades).tolist():
            net = [int(self.day.delivers[member, asset]), int(self.day.is_paid[member, asset])]
            extra = int(net[0] * net[1] <= 0)
            sale = [max(amount, 0) + extra for amount in net]
            purchase = [max(-amount, 0) + extra for amount in net]
            if all(sale):
                yield self.accounts[member], self.house, asset, *sale
            if all(purchase):
                yield self.house, self.accounts[member], asset, *purchase

    def wait_for_the_date(self) -> None:
        time.sleep(max(0, self.date - in_seconds(0)) / 1000)

    def share_settled(self, but_for: int | None = None) -> float:
        """A net is worth the larger of its two legs."""
        day = self.day
        worth = np.maximum(abs(day.delivers) * day.price, abs(day.is_paid)).sum(axis=1)
        others = (net for net in self.desk.owed() if net.low.member != but_for)
        left = sum(max(abs(net.quantity) * day.price[net.asset], abs(net.cash)) for net in others)
        return 1 - left / sum(own for member, own in enumerate(worth) if member != but_for)

    def holdings(self) -> Counter:
        read = {account: self.desk.holdings(account) for account in [*self.accounts, self.house]}
        return +Counter({(at, asset): it for at in read for asset, it in read[at].items()})

    def wait_until_the_settler_rests(self) -> None:
        sent = eventually(self.desk.legs_sent)
        while True:
            time.sleep(3)
            if sent == (sent := self.desk.legs_sent()):
                return


def by_asset(amounts: dict[tuple[int, int], int]) -> Counter:
    sums = Counter()
    for (_, asset), amount in amounts.items():
        sums[asset] += amount
    return +sums


def test_with_exactly_the_nets_all_settles_once_though_settlers_compete_and_are_killed(
    desk, full_size
):
    day = TradingDay() if full_size else TradingDay(10_000, 60, 40)
    clearing = Clearing(desk, day)
    clearing.fund(day.needs)
    if full_size:
        clearing.fund_the_house()
    clearing.book(one_by_one=True)
    listed = desk.owed()
    nets = {(it.low.member, it.asset): (it.quantity, it.cash, it.trades) for it in listed}
    assert len(nets) == len(listed) == np.count_nonzero(day.trades)
    assert all(
        net == (day.delivers[at], day.is_paid[at], day.trades[at]) for at, net in nets.items()
    )
    with contextlib.closing(readers.Postgres()) as postgres:
        books = postgres.create()
        desk.run(f"export --once --member 9 --postgres {books}")
        own = [(asset, *net) for (member, asset), net in sorted(nets.items()) if member == 9]
        signed = "CASE from_account WHEN low_account THEN 1 ELSE -1 END * booked"
        for sql in [
            "SELECT asset, quantity, cash, trades FROM obligations ORDER BY 1",
            f"SELECT booked.asset, sum({signed}.quantity), sum({signed}.cash), count(*)"
            " FROM obligations JOIN obligation_trades AS booked ON obligation = id"
            " GROUP BY 1 ORDER BY 1",
        ]:
            assert readers.ask(books, sql).split() == ["|".join(map(str, net)) for net in own]

    clearing.wait_for_the_date()
    with desk.settler("rival", 1, TRUST), desk.settler(options=TRUST):
        eventually(lambda: desk.legs_sent() + desk.legs_sent("rival"))
    with desk.settler("rival", 1, TRUST), desk.settler(options=TRUST):
        eventually(lambda: not desk.client.obligations())
    assert clearing.holdings() == clearing.by_account(day.gains) | (
        {(clearing.house, t.CASH): day.cash.sum() // 1_000} if full_size else {}
    )


def test_on_a_day_of_scarce_funds_nearly_all_settles_in_few_legs(desk, full_size):
    day = TradingDay()
    nets = np.count_nonzero(day.trades)
    assert nets == 140_003, "this NumPy draws another day"
    clearing = Clearing(desk, day)
    morning, afternoon = day.scarce_funds()
    clearing.fund(morning)
    clearing.fund_the_house()
    clearing.book(one_by_one=full_size)
    clearing.wait_for_the_date()
    with desk.settler(options=TRUST):
        clearing.wait_until_the_settler_rests()
        clearing.fund(afternoon)
        clearing.wait_until_the_settler_rests()
        eventually(lambda: clearing.share_settled() >= 0.98)
    legs = desk.legs_sent() / nets
    print(f"{clearing.share_settled():.2%} of the nets' value, in {legs:.2f} legs each")
    assert legs <= 1.5
    assert by_asset(clearing.holdings()) == clearing.given


def test_the_others_settle_while_the_largest_payer_is_suspended(desk, full_size):
    day = TradingDay()
    clearing = Clearing(desk, day)
    payer = int(day.needs[:, t.CASH].argmax())
    clearing.fund(day.funds())
    clearing.fund_the_house()
    clearing.book(one_by_one=full_size)
    desk.run(f"govern suspend member-{payer}")
    clearing.wait_for_the_date()
    with desk.settler(options=TRUST):
        clearing.wait_until_the_settler_rests()
        print(f"{clearing.share_settled(but_for=payer):.2%} of the others' value")
        eventually(lambda: clearing.share_settled(but_for=payer) >= 0.96)
    assert by_asset(clearing.holdings()) == clearing.given
    assert "counterparty is suspended" in desk.run(f"obligations {HOUSE} --due --limit 20000")


def test_a_settler_whose_envelope_came_to_nothing_in_an_outage_goes_on_at_once(tmp_path):
    with open_desk(tmp_path, "--no-settler", "--delays", "continents") as desk:

        def book() -> t.Book:
            trade = t.Book(100, 101, 101, 1, t.CASH, 1, in_seconds(6))
            desk.send([trade], VENUE)
            return trade

        with desk.settler("one") as one, desk.settler("other", validator=1) as other:
            book()
            # Both settlers learn of it about now, and their envelopes travel for about a second.
            eventually(lambda: desk.owed(due=True))
            for pause, order in [(0.4, signal.SIGSTOP), (15, signal.SIGCONT)]:
                time.sleep(pause)
                for pid in desk.network.pids:
                    os.kill(pid, order)
            eventually(lambda: desk.legs_settled("one") + desk.legs_settled("other"))
            (one if desk.legs_settled("one") else other).kill()

            second = book()
            settled = desk.client.obligation_end(second.net, 1).proof.checkpoint.time
        assert settled < second.settle_at + 5_000


def test_the_house_pays_no_gain_to_a_member_that_leaves_its_loss_unfunded(desk):
    (member, house), date = desk.empty_accounts(1, HOUSE), in_seconds(4)
    desk.fund({(house, t.CASH): 10**9, (member, 1): 1})
    books = [
        t.Book(house, member, 1, 1_000, t.CASH, 1_000_000, date),
        t.Book(member, house, 1, 1_001, t.CASH, 2_002_000, date),
        t.Book(house, member, 2, 1_000, t.CASH, 3_000_000, date),
        t.Book(member, house, 2, 1_000, t.CASH, 1_000_000, date),
    ]
    others = desk.empty_accounts(*range(2, 8))
    desk.fund({(other, 1): 10 for other in others})
    books += [t.Book(other, house, 1, 10, t.CASH, 20_000, date) for other in others]
    desk.send(books, VENUE)
    with desk.settler():
        eventually(lambda: not any(map(desk.owed, range(2, 8))))
        assert t.CASH not in desk.holdings(member)
        desk.fund({(member, t.CASH): 998_000})
        eventually(lambda: not desk.owed())
    assert desk.holdings(member) == {}
