"""A day's trades through a clearing house, on real validators with `tallyrun settler`.

With `--full-size` a day has a million trades. The figures are printed.
"""

import contextlib
import itertools
import math
import random
import time
from collections import Counter, defaultdict

import pytest

import readers
import tallyrun as t
from desk import VENUE, Desk, in_seconds, open_desk
from devnet import eventually

HOUSE = 99


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        yield desk


@pytest.fixture
def day(desk, full_size):
    return Day(desk, *((1_000_000, 99, 1_000) if full_size else (10_000, 60, 40)))


class Day:
    """Members and securities follow Zipf's law, and each member leans to one side in each security.

    Values are log-normal around 4,000 dollars, and prices wander by 1%.
    """

    def __init__(self, desk: Desk, trades: int, members: int, securities: int) -> None:
        self.desk, self.dice = desk, random.Random(1)
        dice, assets = self.dice, range(1, securities + 1)
        *self.accounts, self.house = desk.empty_accounts(*range(members), HOUSE)
        self.price = {it: max(100, dice.lognormvariate(math.log(5000), 1)) for it in assets}
        bias = {account: dice.gauss(0, 0.05) for account in self.accounts}
        lean = {(it, asset): dice.gauss(bias[it], 0.3) for it in bias for asset in assets}
        traders = self._zipf(self.accounts)
        self.trades = []
        for asset in itertools.islice(self._zipf(assets), trades):
            seller = next(traders)
            buyer = next(it for it in traders if it != seller)
            if dice.random() > 1 / (1 + math.exp(lean[buyer, asset] - lean[seller, asset])):
                seller, buyer = buyer, seller
            quantity = math.ceil(dice.lognormvariate(math.log(400_000), 1.5) / self.price[asset])
            cash = int(quantity * self.price[asset] * dice.gauss(1, 0.01))
            self.trades.append((seller, buyer, asset, quantity, cash))
        self.gross = sum(cash for *_, cash in self.trades)

        # What each account needs of each asset in the end, and if each trade settled at its turn.
        debts, self.peak = Counter(), defaultdict(int)
        for seller, buyer, asset, quantity, cash in self.trades:
            for giver, taker, what, amount in [
                (seller, buyer, asset, quantity),
                (buyer, seller, t.CASH, cash),
            ]:
                debts[giver, what] += amount
                debts[taker, what] -= amount
                self.peak[giver, what] = max(self.peak[giver, what], debts[giver, what])
        self.net, self.gains = +debts, -debts

    def _zipf(self, options):
        weights = list(itertools.accumulate(1 / rank for rank in range(1, len(options) + 1)))
        while True:
            yield from self.dice.choices(options, cum_weights=weights, k=10_000)

    def book(self) -> None:
        self.date = in_seconds(8 + len(self.trades) / 5_000)
        books = [
            t.Book(from_, to, asset, quantity, t.CASH, cash, self.date)
            for seller, buyer, asset, quantity, cash in self.trades
            for from_, to in [(seller, self.house), (self.house, buyer)]
        ]
        self.desk.send(books, VENUE)
        self.nets = self.desk.owed()

    def wait_for_the_date(self) -> None:
        time.sleep(max(0, self.date - in_seconds(0)) / 1000)

    def funds(self) -> dict[tuple[int, int], int]:
        """The net needs and a twentieth of the rest. The house has 0.1% of the day's value."""
        funds = {at: self.net[at] + (peak - self.net[at]) // 20 for at, peak in self.peak.items()}
        return funds | {(self.house, t.CASH): self.gross // 1_000}

    def share_settled(self, but_for: int | None = None) -> float:
        def worth(nets: list[t.Obligation]) -> float:
            others = (net for net in nets if net.low.member != but_for)
            return sum(max(abs(it.quantity) * self.price[it.asset], abs(it.cash)) for it in others)

        return 1 - worth(self.desk.owed()) / worth(self.nets)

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


def test_with_exactly_the_nets_all_settles_once_though_settlers_compete_and_are_killed(desk, day):
    desk.fund(day.net)
    day.book()
    nets = {(it.low.account, it.asset): (it.quantity, it.cash, it.trades) for it in day.nets}
    assert len(nets) == len(day.nets)
    with contextlib.closing(readers.Postgres()) as postgres:
        books = postgres.create()
        desk.run(f"export --once --member 9 --postgres {books}")
        own = [(asset, *net) for (at, asset), net in sorted(nets.items()) if at == day.accounts[9]]
        signed = "CASE from_account WHEN low_account THEN 1 ELSE -1 END * booked"
        for sql in [
            "SELECT asset, quantity, cash, trades FROM obligations ORDER BY 1",
            f"SELECT booked.asset, sum({signed}.quantity), sum({signed}.cash), count(*)"
            " FROM obligations JOIN obligation_trades AS booked ON obligation = id"
            " GROUP BY 1 ORDER BY 1",
        ]:
            assert readers.ask(books, sql).split() == ["|".join(map(str, net)) for net in own]

    day.wait_for_the_date()
    with desk.settler("rival", validator=1), desk.settler():
        eventually(lambda: desk.legs_sent() + desk.legs_sent("rival"))
    with desk.settler("rival", validator=1), desk.settler():
        eventually(lambda: not desk.client.obligations())
    assert day.holdings() == day.gains


def test_on_a_day_of_scarce_funds_nearly_all_settles_in_few_legs(desk, day, full_size):
    # One fail weighs more in a small day. These are what a model of the planner makes of that one.
    least_share, most_legs = (0.98, 1.5) if full_size else (0.96, 2.0)
    full = day.funds()
    short = [at for at in day.net if day.dice.random() < 0.05]
    morning = full | {at: int(day.net[at] * day.dice.random()) for at in short}
    afternoon = {at: full[at] - morning[at] for at in short if day.dice.random() < 0.5}
    desk.fund(morning)
    day.book()
    day.wait_for_the_date()
    with desk.settler():
        day.wait_until_the_settler_rests()
        desk.fund(afternoon)
        day.wait_until_the_settler_rests()
        eventually(lambda: day.share_settled() >= least_share)
    legs = desk.legs_sent() / len(day.nets)
    print(f"{day.share_settled():.2%} of {len(day.nets)} nets' value, in {legs:.2f} legs each")
    assert legs <= most_legs
    assert by_asset(day.holdings()) == by_asset(morning) + by_asset(afternoon)


def test_the_others_settle_while_the_largest_payer_is_suspended(desk, day):
    # It is one of the busiest members, and the house cannot pass on what that does not deliver. So
    # no plan gets 89% of the small day. A model of the planner gets 69% to 78%, by chance.
    least_share = 0.69
    payer = max(range(len(day.accounts)), key=lambda it: day.net[day.accounts[it], t.CASH])
    desk.fund(day.funds())
    day.book()
    desk.run(f"govern suspend member-{payer}")
    day.wait_for_the_date()
    with desk.settler():
        day.wait_until_the_settler_rests()
        print(f"{day.share_settled(but_for=payer):.2%} of the others' value")
        eventually(lambda: day.share_settled(but_for=payer) >= least_share)
    assert by_asset(day.holdings()) == by_asset(day.funds())
    assert "counterparty is suspended" in desk.run(f"obligations {HOUSE} --due --limit 2000")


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
