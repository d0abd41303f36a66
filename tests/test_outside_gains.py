"""The check from outside sees a gain that is paid before a loss."""

from collections import Counter
from dataclasses import dataclass

from outside.gains import HOUSE, Gains

PAIR = frozenset([13, 14])


@dataclass
class Net:
    """What the judge needs of a net between the house and one member."""

    settle_at: int
    fell_due_at: int
    is_net: bool = True

    def __post_init__(self):
        self.due, self.owed = {"h": self.fell_due_at}, {(HOUSE, 0): 0}

    def members(self):
        return PAIR


def left_out(nets, ended, in_part=(), has_a_line=False):
    gains = Gains(nets, Counter())
    gains.secured.update([PAIR] * has_a_line)
    return sorted(gains.left_out([*ended, *in_part], {PAIR: nets.keys() - ended}))


def test_a_loss_that_is_paid_makes_no_room_for_a_new_debt():
    date = {name: Net(1, 1) for name in ("loss", "fail", "gain")}
    assert left_out(date, {"loss", "gain"}) == ["fail"]
    assert left_out(date, {"loss", "gain"}, in_part=["fail"]) == ["fail"]
    assert left_out(date, {"loss", "gain", "fail"}) == []


def test_a_plan_may_miss_only_a_loss_that_fell_due_after_its_legs():
    assert left_out({"gain": Net(1, 1), "loss": Net(2, 2)}, {"gain"}) == []
    assert left_out({"gain": Net(2, 2), "loss": Net(1, 1)}, {"gain"}) == ["loss"]
    assert left_out({"gain": Net(1, 1), "loss": Net(2, 1)}, {"gain"}) == ["loss"]


def test_a_plan_must_wait_for_all_of_its_date():
    assert left_out({"gain": Net(1, 1), "loss": Net(1, 2)}, {"gain"}) == ["loss"]


def test_neither_a_trades_own_obligation_nor_a_net_on_a_line_is_tied():
    assert left_out({"gain": Net(1, 1), "trade": Net(1, 1, is_net=False)}, {"gain"}) == []
    assert left_out({"gain": Net(1, 1), "loss": Net(1, 1)}, {"gain"}, has_a_line=True) == []
