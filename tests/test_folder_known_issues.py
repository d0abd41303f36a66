"""The open bugs of folders of messages, of their advices, and of a dividend's files."""

import contextlib

import pytest

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import eventually
from exports import snapshot, take_snapshots_often
from folders import match, offices, pending, rejected, sell
from iso import APPLE, TODAY
from known_issue import KnownIssue
from readers import Postgres
from test_partial_exports import Books, Market
from test_twin_dividends import Company


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk:
        yield desk


@pytest.fixture
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


@pytest.fixture
def pair(desk):
    desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
    return offices(desk, 1, 2)


def sole_side(office):
    [side] = eventually(lambda: office.desk.client.pending_sides(office.member))
    return side


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI34")
def test_a_correction_does_not_stay_live_once_its_original_has_settled(desk, pair):
    seller, buyer = pair
    sell(*pair, "A", day=TODAY)
    seller.send()
    obligation = match(sole_side(seller), buyer)
    seller.cancel("A", "DELI")
    assert seller.send()["cancel-A"] == "pending"
    sell(*pair, "B", cash=89, link="A")
    desk.run(seller.sending, [0, 3])
    desk.run(f"upkeep issue 10 {APPLE} --to {seller.account}")
    desk.fund({(buyer.account, t.CASH): 90_00})
    eventually(lambda: desk.owed(seller.member, due=True))
    desk.run(f"settle {obligation.hex()}")
    assert desk.holdings(seller.account)[t.CASH] == 90_00
    desk.run(seller.sending, [0, 3])
    if "B" in pending(seller):
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI35")
def test_a_link_to_a_file_whose_txid_cannot_be_read_makes_no_second_trade(desk, pair):
    seller, _ = pair
    sell(*pair, "A")
    seller.send()
    sell(*pair, "B", cash=900, link="A")
    broken = seller.inbox / "B.xml"
    broken.write_text(broken.read_text().replace("</Document>", ""))
    assert seller.send(status=3) == {"A": "pending", "B": "refused"}
    sell(*pair, "C", cash=900, link="B")
    now = seller.send(status=3)
    if now["A"] == now["C"] == "pending":
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI36")
def test_a_dividend_paid_with_a_name_is_refused_without_it_on_another_machine(desk, postgres):
    company = Company(desk, postgres)
    desk.run(f"{company.dividend(101, 'named')} --event Q1")
    company.pay("named")
    desk.run(f"export --once --postgres {company.books}")
    unnamed = company.dividend(101, "plain")
    assert "--event Q1" in desk.complaint(unnamed)
    company.change_machines()
    desk.run(unnamed, [0, 1])
    if (desk.network.folder / "plain/payments.csv").exists():
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI36")
def test_two_unpaid_dividends_from_two_machines_share_no_claim(desk, postgres):
    company = Company(desk, postgres)
    desk.run(company.dividend(101, "ordinary"))
    special = company.dividend(104, "special")
    assert "--event" in desk.complaint(special)
    company.change_machines()
    desk.run(special, [0, 1])
    [claim] = company.claims("ordinary")
    if (desk.network.folder / "special").exists() and claim in company.claims("special"):
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI37")
def test_a_matched_trade_beside_its_request_is_not_rejected_after_the_journal_is_lost(desk, pair):
    seller, buyer = pair
    sell(*pair, "A")
    seller.send()
    obligation = match(sole_side(seller), buyer)
    seller.cancel("A", "DELI")
    assert seller.send()["cancel-A"] == "pending"
    assert rejected(seller) == set()
    (seller.inbox / ".journal").unlink()
    desk.run(seller.sending, [0, 3])
    assert [it.id for it in desk.owed(seller.member)] == [obligation]
    if ("sese.024", "A") in rejected(seller):
        [answer] = seller.outbox.glob("*.sese.024.xml")
        assert "it is not sent" in answer.read_text()
        raise KnownIssue


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI38")
def test_the_rest_of_a_trade_that_began_before_the_snapshot_is_confirmed_as_a_rest(desk, postgres):
    take_snapshots_often(desk)
    market = Market(desk, 1, 2)
    begun = market.trade("BEGUN", 1_000)
    market.settle(begun, 600)
    file = snapshot(desk)
    market.settle(begun)
    rest = "BEGUN: DELI 400 CRDT 400.00 USD"
    assert f"{rest} PARC" in Books(desk, postgres).advices(1, "whole")
    late = Books(desk, postgres, f"--snapshot {file}")
    told = late.advices(1, "late", f"--from-opening {int(file.stem)}")
    if rest in told:
        raise KnownIssue
    assert f"{rest} PARC" in told
