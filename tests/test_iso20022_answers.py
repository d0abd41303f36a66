"""Advices and statements say nothing that the member could misread."""

import contextlib

import pytest
from lxml import etree

from desk import ISSUER, open_desk
from devnet import eventually
from folders import offices, sell
from iso import APPLE, NEXT_WEEK
from readers import Postgres
from test_partial_exports import Books, Market


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


def texts(folder, path):
    files = sorted(folder.glob("*.xml"))
    path = ".//{*}" + path.replace("/", "/{*}")
    return [[it.text for it in etree.parse(file).iterfind(path)] for file in files]


def test_nobody_is_blamed_for_a_trade_that_has_settled_since_the_export(desk, postgres):
    market = Market(desk, 1, 2)
    everything = market.trade("ALL", 10_000)
    eventually(lambda: desk.json("obligations 1 --due")["obligations"])
    books = Books(desk, postgres)
    desk.run(f"settle {everything.hex()}")
    for member in market.members:
        desk.run(f"iso advices --member {member} --postgres {books.url} --out late-{member}")
        assert texts(desk.network.folder / f"late-{member}", "SttlmSts/*/NoSpcfdRsn") == [["NORE"]]


def test_a_settlement_time_is_advised_as_that_time_and_a_date_as_that_date(desk, postgres):
    seller, _ = pair = offices(desk, 3, 4)
    sell(*pair, "A")
    time = f"<DtTm>{NEXT_WEEK}T10:00:00+09:00</DtTm>"
    changes = {f"<Dt>{NEXT_WEEK}</Dt>": time}
    seller.instruct("B", "DELI", pair[1], 1, 1, day=NEXT_WEEK, changes=changes)
    seller.send()
    desk.run(Books(desk, postgres).advising(seller.member, seller.outbox))
    assert texts(seller.outbox, "SttlmDt/Dt/*") == [[NEXT_WEEK], [f"{NEXT_WEEK}T01:00:00.000Z"]]


def test_statements_have_a_security_whose_ticker_is_a_currencys_code(desk, postgres, tmp_path):
    [account] = desk.empty_accounts(5)
    for symbol, decimals in ("AMD", 0), ("ALL", 4), ("TOP", 2), ("EUR", 2), ("CHF", 6):
        desk.run(f"upkeep create-asset {symbol} --issuer {ISSUER} --decimals {decimals}")
        desk.run(f"upkeep issue 500 {symbol} --to {account}")
    books = Books(desk, postgres)
    (tmp_path / "names.csv").write_text(
        "kind,name,ledger\nsecurity,DE000BAY0017,TOP\ncurrency,CHF,CHF\ncurrency,EUR,EUR\n"
    )
    stating = f"iso statements --member 5 --account {account} --postgres {books.url}"
    assert "`security,TOP,TOP`" in desk.complaint(f"{stating} --out {tmp_path}/plain")
    assert list(tmp_path.glob("plain/*.xml")) == []
    (tmp_path / "kinds.csv").write_text("kind,name,ledger\nsecurity,TOP,TOP\ncurrency,EUR,EUR\n")
    desk.run(f"{stating} --out {tmp_path}/plain --names {tmp_path}/kinds.csv")
    assert texts(tmp_path / "plain", "FinInstrmId/OthrId/Id") == [["AMD", "ALL", "TOP", "CHF"]] * 2
    desk.run(f"{stating} --out {tmp_path}/named --names {tmp_path}/names.csv")
    assert texts(tmp_path / "named", "FinInstrmId/OthrId/Id") == [["AMD", "ALL"]] * 2
    assert texts(tmp_path / "named", "FinInstrmId/ISIN") == [["DE000BAY0017"]] * 2
