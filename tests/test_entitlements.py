"""Dividends and splits: `tallyrun entitlements` on the export, and `submit` on its files."""

import contextlib
import subprocess

import pytest

import readers
import tallyrun as t
from desk import ISSUER, VENUE, open_desk
from devnet import eventually


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        yield desk


@pytest.fixture
def database():
    with contextlib.closing(readers.Postgres()) as postgres:
        yield postgres.create()


def test_a_dividend_and_a_split_are_paid_once_and_follow_the_open_trades(desk, database):
    [share] = desk.send([t.CreateAsset(ISSUER, "ACME", 0)], ISSUER)[0].result.created
    agent, buyer, seller, small, sibling = desk.empty_accounts(1, 2, 3, 4, 3)
    issued = {agent: 7, seller: 1_001, small: 1}
    desk.send([t.Issue(account, share, amount) for account, amount in issued.items()], ISSUER)
    desk.fund({(agent, t.CASH): 1_000_00, (buyer, t.CASH): 1_000_00})

    def agree(trade: str, quantity: int, date: int = 0) -> bytes:
        terms = (share, quantity, quantity, f"{trade}@{desk.date}", desk.date)
        sale = t.Instruction(3, t.Side.DELIVER, seller, 2, *terms)
        purchase = t.Instruction(2, t.Side.RECEIVE, buyer, 3, *terms)
        desk.send([sale.dated(date), purchase.dated(date)], 2, 3)
        return t.Obligation.id_of_trade((2, 3), sale.trade).hex()

    # At the record time the seller owes 60 of this trade, 30 of a net, and 10 to its other account.
    partly, waived = agree("PARTLY", 100), agree("WAIVED", 500)
    desk.run(f"settle {partly}:40")
    for member in (2, 3):
        desk.run(f"waive {waived} --member {member} {desk.key(member)}")
    net = t.Book(seller, buyer, share, 30, t.CASH, 30, desk.date)
    desk.send([net, t.Book(sibling, seller, t.CASH, 10, share, 10, desk.date)], VENUE)
    record_time = desk.client.account(agent).proof.checkpoint.time
    both = f"entitlements ACME --at {record_time} --from {agent} --event Q1 --postgres {database}"
    both += f" --ex-date {record_time + 1}"
    dividend = f"{both} --rate 0.245 --out dividend"

    def refusal(words: str) -> str:
        command = desk.start(words, stderr=subprocess.PIPE)
        _, message = command.communicate()
        assert command.returncode == 1
        return message

    assert "holds no export" in refusal(dividend)
    desk.run(f"export --until 2 --postgres {database}")
    assert "has not passed" in refusal(dividend)
    desk.run(f"settle {partly}")
    agree("LATER", 77, record_time + 1)
    desk.send([net, t.Transfer(small, seller, share, 1)], VENUE, 4)
    desk.run(f"export --once --postgres {database}")

    def gains_by(words: str, asset: int) -> tuple[dict, list[int]]:
        def balances() -> list[int]:
            return [desk.holdings(it).get(asset, 0) for it in (buyer, seller, small, sibling)]

        before, report = balances(), desk.json(words)
        del report["height"]
        *claims, payments = report["files"]
        desk.run(f"submit {payments} {desk.key(1)}")
        for member, file in zip((2, 3), claims, strict=True):
            desk.run(f"submit {file} {desk.key(member)}")
        for claim in eventually(lambda: desk.owed(due=True)):
            if claim.trade.startswith("CLAIM"):
                desk.run(f"settle {claim.id.hex()}")
        return report, [now - then for now, then in zip(balances(), before, strict=True)]

    report, gains = gains_by(dividend, t.CASH)
    sums = [int(report[name]) for name in ("held", "due", "paid", "kept", "rounding")]
    assert sums == [1_009, 247_20, 245_48, 1_71, 1]
    assert gains == [9_80 + 14_70 + 7_35, 235_44 - 14_70 - 7_35 - 2_45, 24, 2_45]

    desk.run(f"export --once --postgres {database}")
    assert gains_by(dividend, t.CASH) == (report, [0] * 4)
    assert "differs" in refusal(f"{both} --rate 0.25 --out dividend")

    desk.send([t.Issue(agent, share, 500)], ISSUER)
    _, gains = gains_by(f"{both} --rate 1/2 --in ACME --out split", share)
    assert gains == [20 + 30 + 15, 480 - 30 - 15 - 5, 0, 5]
