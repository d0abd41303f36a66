"""The check from outside sees a gain that is paid before a loss."""

from collections import Counter

from outside.gains import HOUSE, Gains

MEMBERS = [13, 14]


def change(what, name, cash):
    """Of a bare payment, which is the member's loss if `cash` is above 0."""
    net = {"id": name, "accounts": [HOUSE, 414], "members": MEMBERS, "quantity": 0, "cash": cash}
    return 0, what, net, not cash


def objections(*blocks):
    gains = Gains(Counter())
    return [bool(gains.above_their_ceilings(*it)) for it in enumerate(blocks, 1)]


def test_a_loss_that_is_paid_makes_no_room_for_a_new_debt():
    date = [change("due", "loss", 5000), change("due", "fail", 1000), change("due", "gain", -1000)]
    paid = [[change("settled", name, 0)] for name in ("loss", "gain")]
    assert objections(date, *paid) == [False, False, True]


def test_a_plan_may_miss_only_a_loss_that_fell_due_after_its_legs():
    gain, loss = [change("due", "gain", -1000)], [change("due", "loss", 1000)]
    paid = [change("settled", "gain", 0)]
    assert not any(objections(gain, loss, paid))
    assert objections(loss, gain, paid)[-1]
