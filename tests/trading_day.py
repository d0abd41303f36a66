"""A synthetic day of trades, and the funds that its members have for them.

Tables have a row for each member and a column for each asset. Asset 0 is the cash.
"""

import numpy as np


class TradingDay:
    """Members and securities follow Zipf's law, and each member leans to one side in each security.

    Values are log-normal around 4,000 dollars, and prices wander by 1%.
    """

    def __init__(self, trades: int = 1_000_000, members: int = 100, securities: int = 2_000):
        dice, self.shape = np.random.default_rng(1), (members, 1 + securities)
        one, other = dice.choice(members, (2, trades), p=zipf(members))
        while (same := np.flatnonzero(one == other)).size:
            other[same] = dice.choice(members, same.size, p=zipf(members))
        self.asset = 1 + dice.choice(securities, trades, p=zipf(securities))
        lean = dice.normal(0, 0.3, self.shape) + dice.normal(0, 0.05, (members, 1))
        odds = np.exp(lean[other, self.asset] - lean[one, self.asset])
        sells = dice.random(trades) < 1 / (1 + odds)
        self.seller = np.where(sells, one, other)
        self.buyer = np.where(sells, other, one)
        self.price = np.maximum(100, dice.lognormal(np.log(5000), 1, 1 + securities))
        prices = self.price[self.asset]
        self.quantity = np.ceil(dice.lognormal(np.log(400_000), 1.5, trades) / prices).astype(int)
        self.cash = (self.quantity * prices * dice.normal(1, 0.01, trades)).astype(int)

        # The nets: what each member delivers of each security, and the cash that it gets for that.
        self.delivers, self.is_paid, self.trades = np.zeros((3, *self.shape), int)
        for member, sign in [(self.seller, 1), (self.buyer, -1)]:
            np.add.at(self.delivers, (member, self.asset), sign * self.quantity)
            np.add.at(self.is_paid, (member, self.asset), sign * self.cash)
            np.add.at(self.trades, (member, self.asset), 1)
        debts = self.delivers.copy()
        debts[:, 0] = -self.is_paid.sum(axis=1)
        self.needs = np.maximum(debts, 0)
        self.gains = np.maximum(-debts, 0)

    def rows(self) -> list[list[int]]:
        return np.c_[self.seller, self.buyer, self.asset, self.quantity, self.cash].tolist()

    def funds(self) -> np.ndarray:
        """The net needs, and a twentieth of what more it takes to settle each trade at its turn."""
        debts, peaks = np.zeros((2, *self.shape), int).tolist()
        for seller, buyer, asset, quantity, cash in self.rows():
            for giver, taker, what, amount in [
                (seller, buyer, asset, quantity),
                (buyer, seller, 0, cash),
            ]:
                debts[giver][what] += amount
                debts[taker][what] -= amount
                peaks[giver][what] = max(peaks[giver][what], debts[giver][what])
        return self.needs + (peaks - self.needs) // 20

    def scarce_funds(self) -> tuple[np.ndarray, np.ndarray]:
        """At first a twentieth of the needs are met in part. Half of those get the rest later."""
        dice, full = np.random.default_rng(1), self.funds()
        # The house has the last row of the draws, and needs nothing.
        is_short, part, is_topped_up = dice.random((3, len(full) + 1, self.shape[1]))[:, :-1]
        short = (self.needs > 0) & (is_short < 0.05)
        morning = np.where(short, (self.needs * part).astype(int), full)
        return morning, np.where(is_topped_up < 0.5, full - morning, 0)


def zipf(count: int) -> np.ndarray:
    weights = 1 / np.arange(1, count + 1)
    return weights / weights.sum()
