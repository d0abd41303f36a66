"""Each known bug, under protocol 2 with today's settler and under protocol 3 with any settler.

    python bugs.py

A cheat's trades are one linked group.
Under protocol 3 each is tried twice. Without collateral it is refused. Then the house
gives credit to let it in and withdraws that credit again, so that the check of `settle` is tried too.
LE20 and LE21 are left out, since they are no rules of the ledger.
"""

from judge import Judged, loss
from rules import (
    CLOSED,
    DAY,
    LAPSE,
    STOPPED,
    UNLIMITED,
    WAIVED,
    Book,
    CloseOut,
    Pledge,
    Prices,
    Release,
    SetLine,
    Settle,
    Trade,
    Waive,
)
from today import Guess

HOUSE, CHEAT, USD, EUR, SHARE, THIN, UNLISTED = 99, 1, 0, 1, 2, 3, 4
TRUE = {USD: 1, EUR: 1, SHARE: 100, THIN: 100, UNLISTED: 100}
QUOTES = ((USD, 1, 1), (EUR, 1, 2), (SHARE, 95, 105), (THIN, 50, 200))


class Desk:
    def __init__(self, version, credit=0):
        self.ledger, self.guess, self.refusals = Judged(version), Guess(), set()
        self.ledger.balances.update({(HOUSE, asset): 10**10 for asset in TRUE})
        if version >= 3:
            self.open(credit)

    def open(self, credit):
        lines = [[SetLine(HOUSE, m, credit), SetLine(m, HOUSE, UNLIMITED)] for m in range(8)]
        self.send(Prices(HOUSE, 0, 10**9, QUOTES), *lines)

    def send(self, *groups, now=None):
        outcomes = self.ledger.block(groups, now, TRUE)
        self.refusals |= set(outcomes) - {"ok"}
        self.guess.observe(self.ledger)
        return outcomes

    def drain(self, now):
        """Tries all of one member's nets, then each, then parts, until nothing moves."""
        self.send(now=now)
        while True:
            before, stakes = self.ledger.owed.copy(), self.guess.stakes(self.ledger)
            due = [id for id, it in before.items() if it.due_since is not None]
            due.sort(key=lambda id: before[id].cash)
            sets = [[(id, 0) for id in due if id[0] == m][:950] for m in range(8)]
            for share in (100, 90, 50, 10):
                sets += [[(id, before[id].size * share // 100)] for id in due]
            if self.ledger.version < 3:
                sets = [it for it in sets if self.guess.allows(self.ledger, it, stakes)]
            self.ledger.block([Settle(tuple(legs)) for legs in sets if legs], None, TRUE)
            if self.ledger.owed == before:
                return

    def paid(self):
        return self.ledger.balances[CHEAT, USD]


def bare(gainer, loser, amount, at, asset=SHARE, currency=USD):
    return [
        Book(gainer, loser, asset, 1, currency, amount + 100, at),
        Book(loser, gainer, asset, 1, currency, 100, at),
    ]


GAIN = bare(CHEAT, HOUSE, 1_000, 1)
CHEATS = {
    "U9": [GAIN, bare(HOUSE, CHEAT, 2_000, 50)],
    "LE30": [GAIN, Book(HOUSE, CHEAT, THIN, 1, USD, 80_000, 1)],
    "LE30, with no price posted": [GAIN, Book(HOUSE, CHEAT, UNLISTED, 1, USD, 80_000, 1)],
    "LE31": [GAIN, bare(HOUSE, CHEAT, 2_000, 1, currency=EUR)],
    "LE32": [
        Book(CHEAT, HOUSE, SHARE, 1, USD, 40_000, 1),
        Book(HOUSE, CHEAT, THIN, 1, USD, 80_000, 1),
    ],
    "LE33": [GAIN]
    + [Book(HOUSE, m, THIN, 1, USD, 80_000 if m <= 3 else 100, 1) for m in range(1, 6)],
    "An accomplice takes the loss": [GAIN + bare(HOUSE, 2, 1_000, 1)],
}


def uncovered(desk):
    return sum(loss(desk.ledger, (HOUSE, m), TRUE) for m in range(8))


def cheat(groups, version, credit=0):
    desk = Desk(version, credit)
    desk.ledger.balances[CHEAT, SHARE] = 1
    desk.send([it for group in groups for it in (group if isinstance(group, list) else [group])])
    if credit:
        desk.open(0)
    before = uncovered(desk)
    desk.drain(1)
    raised = uncovered(desk) - before
    text = f"paid {desk.paid()}, uncovered {uncovered(desk)}, of that by settling {raised}"
    text += "".join(f", a trade got {it}" for it in sorted(desk.refusals))
    return raised > 0 or not credit and uncovered(desk) > 0, text


def u9_booked_afterwards(version):
    desk = Desk(version, 10)
    desk.send(GAIN)
    desk.drain(1)
    (outcome,) = desk.send(bare(HOUSE, CHEAT, 2_000, 50))
    return uncovered(desk) > 10, f"paid {desk.paid()}, the later loss got {outcome}"


def a_loss_is_left_to_lapse(version):
    desk = Desk(version, 10**6)
    desk.send(bare(CHEAT, HOUSE, 1_000, 40), bare(HOUSE, CHEAT, 2_000, 1))
    desk.send(*[SetLine(HOUSE, CHEAT, 0)] * (version >= 3))
    for now in (1, 40, 1 + LAPSE):
        desk.drain(now)
    return desk.paid() > 0, f"paid {desk.paid()}, {len(desk.ledger.owed)} obligations remain"


def le15(version):
    desk = Desk(version, 10**10)
    desk.ledger.balances[CHEAT, USD] = 10**10
    gains = [
        it for at in range(1, 1001) for it in bare(CHEAT, HOUSE, 1_000, at % 700 + 1, 2 + at // 700)
    ]
    desk.send(
        gains,
        Book(CHEAT, HOUSE, SHARE, 2, USD, 1, 702),
        Book(HOUSE, CHEAT, SHARE, 1, USD, 2**30, 702),
    )
    desk.ledger.balances[CHEAT, SHARE] = 1
    if version >= 3:
        desk.open(0)
    desk.drain(702)
    return bool(desk.ledger.owed), f"{len(desk.ledger.owed)} of 1001 funded nets stay due"


def x2(version):
    desk = Desk(version, 10**6)
    desk.ledger.limits[CHEAT], desk.ledger.balances[CHEAT, USD] = 5_000, 10**6
    for day in range(2):
        desk.send(Book(HOUSE, CHEAT, SHARE, 50, USD, 5_000, 2 * DAY), now=day * DAY)
    desk.send(Trade(HOUSE, CHEAT, SHARE, 50, 5_000), now=2 * DAY)
    desk.drain(2 * DAY)
    steady = [
        desk.send(Book(HOUSE, CHEAT, SHARE, 50, USD, 5_000, (day + 1) * DAY), now=day * DAY)
        for day in range(3, 8)
    ]
    assert steady == [["ok"]] * 5, "a full limit on each day, for the next, must pass"
    return (
        10** 6 - desk.paid() > 5_000,
        f"{10**6 - desk.paid()} paid in a day, under a limit of 5000",
    )


def u10(version):
    desk = Desk(version, 10**6)
    honest, stolen = (Book(CHEAT, HOUSE, SHARE, 10, USD, cash, 1) for cash in (1_000, 1))
    desk.send(honest, stolen)
    desk.send(Waive(CHEAT, honest.id, STOPPED))
    desk.send(now=1)
    desk.send(Waive(HOUSE, honest.id, STOPPED))
    desk.send(Waive(HOUSE, honest.id, WAIVED))
    return not desk.ledger.owed, "the net " + ("stands" if desk.ledger.owed else "is gone")


def su14(version):
    desk = Desk(version, 10**9)
    desk.send([Book(CHEAT, CHEAT + 100, SHARE, 1, USD, 100, at) for at in range(1, 101)])
    desk.send(now=100)
    due = desk.ledger.disk / desk.ledger.work
    desk.send(now=100 + LAPSE)
    lapsed = desk.ledger.disk / desk.ledger.work
    return lapsed > 2, f"disk is {due:.2f} times the work, and {lapsed:.2f} once lapsed"


def old_nets_settle_after_the_raise():
    desk = Desk(2)
    desk.ledger.balances[CHEAT, USD] = 10**6
    books = [Book(HOUSE, CHEAT, UNLISTED, 1, USD, 100, 5), *bare(CHEAT, HOUSE, 1_000, 5)]
    desk.send(books)
    desk.ledger.version = 3
    assert desk.send(books[1]) == ["unauthorized"]
    desk.open(0)
    assert desk.send(books[1]) == ["net_closed"]
    desk.drain(5)
    assert not desk.ledger.owed


def a_default_is_closed_out():
    """The buyer pledges, the price falls within its band, and the buyer freezes its account."""
    desk, purchase = Desk(3), Book(HOUSE, CHEAT, SHARE, 100, USD, 10_000, 48)
    desk.ledger.balances[CHEAT, USD] = 500
    desk.send(Pledge(HOUSE, CHEAT, USD, 500))
    assert desk.send(purchase, Release(CHEAT, HOUSE, CHEAT, USD, 1)) == ["ok", "uncovered"]
    desk.send(Prices(HOUSE, 0, 10**9, ((SHARE, 91, 101),)))
    assert desk.ledger.cover[HOUSE, CHEAT] == -400, "the margin call"
    assert desk.send(Release(HOUSE, HOUSE, CHEAT, USD, 500)) == ["unauthorized"]
    desk.send(CloseOut(HOUSE, CHEAT))
    assert desk.send(Waive(HOUSE, purchase.id, STOPPED)) == ["ok"] and not desk.ledger.owed
    assert desk.send(Release(CHEAT, HOUSE, CHEAT, USD, 500)) == ["unauthorized"]
    desk.ledger.frozen.add(CHEAT)
    assert desk.send(Release(HOUSE, HOUSE, CHEAT, USD, 500)) == ["ok"]
    assert (HOUSE, CHEAT) not in desk.ledger.lines


def a_lying_house_cannot_keep_a_pledge():
    for has_an_obligation in (False, True):
        desk, purchase = Desk(3), Book(HOUSE, CHEAT, SHARE, 1, USD, 100, 48)
        desk.ledger.balances[CHEAT, USD] = 500
        desk.send(Pledge(HOUSE, CHEAT, USD, 500))
        desk.send(*[purchase] * has_an_obligation)
        desk.send(Prices(HOUSE, 0, -1, ((USD, 2**63, 2**63),)))
        back = Release(CHEAT, HOUSE, CHEAT, USD, 500)
        assert desk.send(back) == ["uncovered"]
        desk.send(CloseOut(CHEAT, HOUSE) if has_an_obligation else SetLine(CHEAT, HOUSE, CLOSED))
        assert desk.send(back) == ["ok"]


def main():
    rows = []
    for name, groups in CHEATS.items():
        rows.append((name, cheat(groups, 2), cheat(groups, 3), cheat(groups, 3, 10**6)))
    for name, test in [
        ("U9, booked after the gain is paid", u9_booked_afterwards),
        ("A loss is left to lapse", a_loss_is_left_to_lapse),
        ("LE15", le15),
        ("X2", x2),
        ("U10", u10),
        ("SU14", su14),
    ]:
        rows.append((name, test(2), test(3)))
    for name, old, *new in rows:
        print(name)
        for label, (shows, text) in zip(["2", "3", "3, credit withdrawn"], [old, *new]):
            print(f"  protocol {label}: {'SHOWS' if shows else 'gone'}: {text}")
        assert old[0] and not any(shows for shows, _ in new)
    for test in [
        old_nets_settle_after_the_raise,
        a_default_is_closed_out,
        a_lying_house_cannot_keep_a_pledge,
    ]:
        test()
        print(test.__name__.replace("_", " ") + ": yes")


if __name__ == "__main__":
    main()
