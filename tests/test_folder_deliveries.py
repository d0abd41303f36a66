"""What a folder delivers in the end, if its member loses the journal and does as it is told."""

import csv

import tallyrun as t
from devnet import eventually
from folders import match, sell
from iso import APPLE, TODAY, Office
from test_folder_corrections import desk, pair  # noqa: F401

BEHIND = 6


def reasons(office: Office) -> dict[str, str]:
    """Sends the folder, and gives each file's reason for a refusal."""
    run = office.desk.start(office.sending)
    if run.wait() == BEHIND:
        office.desk.run(f"recover {office.inbox}")
        office.desk.run(office.sending, [0, 3])
    with open(f"{office.inbox}.results.csv") as results:
        return {row["file"].removesuffix(".xml"): row["reason"] for row in csv.DictReader(results)}


def test_one_of_two_identical_trades_is_delivered_if_each_member_cancels_another(desk, pair):  # noqa: F811
    seller, buyer = pair
    for reference in "AB":
        sell(*pair, reference, day=TODAY)
    seller.send()
    eventually(lambda: len(desk.client.pending_sides(seller.member)) == 2)
    sides = desk.client.pending_sides(seller.member)
    trades = {side.reference: match(side, buyer).hex() for side in sides}
    desk.run(f"upkeep issue 20 {APPLE} --to {seller.account}")
    desk.fund({(buyer.account, t.CASH): 180_00})

    (seller.inbox / ".journal").unlink()
    reasons(seller)
    desk.run(f"waive {trades['B']} --member {buyer.member}")
    seller.cancel("A", "DELI")
    assert 'the identical trade "B"' in reasons(seller)["cancel-A"]
    seller.cancel("B", "DELI")
    if "cancel it by hand" in reasons(seller)["cancel-B"]:
        desk.run(f"waive {trades['B']} --member {seller.member}")

    eventually(lambda: desk.owed(seller.member, due=True))
    for obligation in desk.owed(seller.member):
        desk.run(f"settle {obligation.id.hex()}")
    assert sorted(desk.holdings(buyer.account).values()) == [10, 90_00]
