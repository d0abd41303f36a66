"""A house of release 0.4.1 follows the changelog through the raise, and its venue never pauses."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import desk as desk_module
import devnet
import tallyrun as t
from desk import VENUE, Desk, in_seconds, open_desk
from devnet import ROOT, eventually
from test_clearing_settler import SHARE, bare, cash_of, settle_a_trade

HOUSE = 9
"""Its account has the same id, and plenty of everything."""
MEMBERS = range(20, 30)


class Venue:
    """Books a purchase for each member in turn, for a date far ahead. None may fail."""

    def __init__(self, desk: Desk) -> None:
        self.desk, self.rounds, self.done = desk, 0, threading.Event()

    def run(self) -> None:
        date = self.desk.date
        books = [t.Book(HOUSE, 100 + member, SHARE, 1, t.CASH, 50_00, date) for member in MEMBERS]
        while not self.done.is_set():
            self.desk.send(books, VENUE)
            self.rounds += 1


def test_netting_never_pauses_and_every_old_obligation_settles(tmp_path, monkeypatch):
    script = ROOT / "tests/old-network/build-old-release"
    if not (old := subprocess.check_output([script, "0.4.1"], text=True).strip()):
        pytest.skip("git does not have release 0.4.1")
    monkeypatch.setattr(devnet, "TALLYRUN", f"{old}/tallyrun")
    with open_desk(tmp_path, "--no-settler") as desk, ThreadPoolExecutor(1) as threads:
        network, venue = desk.network, Venue(desk)
        buyers, gains, loses = (desk.empty_accounts(*MEMBERS) for _ in range(3))
        date, nets = in_seconds(6), []
        for buyer, gain, loss in zip(buyers, gains, loses, strict=True):
            purchase = t.Book(HOUSE, buyer, SHARE, 100, t.CASH, 5_000_00, date)
            nets += [purchase, *bare(HOUSE, gain, 300_00, date), *bare(loss, HOUSE, 700_00, date)]
        desk.send(nets, VENUE)
        desk.fund({(buyer, t.CASH): 2_000_00 for buyer in buyers})
        load = threads.submit(venue.run)

        def see_the_venue_go_on() -> None:
            rounds = venue.rounds
            eventually(lambda: venue.rounds > rounds + 1 or (load.done() and load.result()))

        try:
            with monkeypatch.context() as patch:
                patch.setattr(desk_module, "TALLYRUN", f"{old}/tallyrun")
                with desk.settler("old"):
                    eventually(lambda: all(SHARE in desk.holdings(buyer) for buyer in buyers))
                    for validator in range(4):
                        network.kill(validator)
                        network.start(validator)
                        network.wait_until_healthy(validator)
                        see_the_venue_go_on()
                    settle_a_trade(desk)
            due = desk.owed(due=True)
            assert len(due) == 3 * len(MEMBERS)
            # These are open at the raise, and fall due after it.
            date = in_seconds(15)
            opened = [t.Book(HOUSE, 200 + it, SHARE, 10, t.CASH, 500_00, date) for it in MEMBERS]
            desk.send(opened, VENUE)

            eventually(lambda: "all are ready for 3" in desk.run("status", (0, 1)))
            desk.run("govern raise-protocol 3")
            desk.run("epoch --wait-for 1")
            bands = f"asset,bid,ask,pledge_limit\nUSD,1,1,900000.00\nS{SHARE},47.50,52.50,\n"
            (tmp_path / "bands.csv").write_text(bands)
            lines = f"line --member {HOUSE} --to {' '.join(map(str, MEMBERS))} --credit"
            steps = [
                f"prices bands.csv --member {HOUSE} --good-for 1h",
                f"{lines} 1000000.00",
                *(
                    f"pledge 900000.00 USD --account {100 + it} --creditor {HOUSE}"
                    for it in MEMBERS
                ),
                f"{lines} 0",
            ]
            for step in steps:
                see_the_venue_go_on()
                desk.run(step)
            desk.fund({(buyer, t.CASH): 3_000_00 for buyer in buyers})
            desk.fund({(loss, t.CASH): 700_00 for loss in loses})
            with desk.settler(options=f"--trust {HOUSE}"):
                for net in [*(owed.id for owed in due), *(book.net for book in opened)]:
                    ending = desk.client.obligation_end(net, HOUSE, timeout=devnet.PATIENCE)
                    [end] = [
                        it.what for it in ending.notice.events if it.what.obligation.id == net
                    ][-1:]
                    assert end.change == t.Change.SETTLED
            see_the_venue_go_on()
        finally:
            venue.done.set()
        load.result()

        assert [desk.holdings(buyer) for buyer in buyers] == [{SHARE: 100}] * len(MEMBERS)
        assert {cash_of(desk, gain) for gain in gains} == {300_00}
        assert [owed.trades for owed in desk.owed()] == [venue.rounds] * len(MEMBERS)
        # The line has taken over what was booked before it, at 2.50 of margin for each share.
        worth = {desk.client.line(HOUSE, member).line.worth for member in MEMBERS}
        assert worth == {-2_50 * 10**9 * venue.rounds}
