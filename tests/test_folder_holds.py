"""A trade that is on hold matches, and settles only once it is released."""

import contextlib
import functools

import pytest

import tallyrun as t
from folders import Folder, pending, rejected
from iso import TODAY
from overtaking import overtaken
from readers import Postgres
from test_folder_corrections import Sale, desk, pair  # noqa: F401

HOLD = {"<SctiesTxTp>": "<HldInd><Ind>true</Ind></HldInd><SctiesTxTp>"}


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


@pytest.fixture
def folder(pair, postgres):  # noqa: F811
    for office in pair:
        office.database = postgres.create()
    return Folder(pair)


def test_an_instruction_on_hold_cannot_settle_from_the_moment_that_it_matches(folder):
    seller, buyer = folder.pair
    seller.instruct("A", "DELI", buyer, 10, 90, changes=HOLD)
    seller.hold("A", "early", False)
    assert seller.send(status=3) == {"A": "pending", "early": "refused"}
    assert seller.news() == ["modify A: rjctd OTHR", "A: ackd_accptd, umtchd CMIS, pdg PREA"]
    buyer.instruct("P", "RECE", seller, 10, 90)
    assert buyer.send() == {"P": "matched"}
    folder.fund()
    [owed] = folder.desk.owed(seller.member)
    assert folder.desk.outcome(f"settle {owed.id.hex()}") == "withheld"
    assert (seller.news(), buyer.news()) == (["A: mtchd, pdg PREA"], ["P: mtchd, pdg PRCY"])

    assert seller.send("--again")["early"] == "done"
    assert (seller.news(), buyer.news()) == (
        ["modify A: cmpltd", "A: mtchd, pdg"],
        ["P: mtchd, pdg"],
    )
    assert folder.desk.outcome(f"settle {owed.id.hex()}") == "settled"


def test_a_matched_trade_is_held_and_released_and_no_old_request_comes_back(folder):
    seller = folder.seller
    folder.sell("A")
    folder.send_and_match("A")
    seller.hold("A", "1")
    seller.hold("A", "also")
    seller.hold("A", "at-once", False)
    results = {"A": "matched", "1": "done", "also": "done", "at-once": "refused"}
    assert seller.send(status=3) == results
    assert seller.news()[-1] == "A: mtchd, pdg FUTU PREA"
    assert seller.send("--again", 3) == results
    seller.hold("A", "2", False)
    assert seller.send(status=3) == {**results, "2": "done"}
    folder.forget()
    folder.recover()
    seller.send("--again", 3)
    assert seller.news()[-1] == "A: mtchd, pdg FUTU"


def test_the_same_txid_with_a_hold_is_refused_and_not_taken_for_a_repeat(folder):
    seller, buyer = folder.pair
    folder.sell("A", day=TODAY)
    seller.send()
    seller.instruct("A", "DELI", buyer, 10, 90, changes=HOLD)
    assert seller.send(status=3) == {"A": "refused"}
    assert (pending(seller), rejected(seller)) == (["A"], {("sese.024", "A")})


@pytest.mark.parametrize("first", ["hold", "stop on its way"])
def test_a_request_to_cancel_lifts_neither_a_hold_nor_a_stop_that_overtakes_it(folder, first):
    seller, sale = folder.seller, Sale(*folder.pair)
    seller.cancel("A", "DELI")
    if first == "hold":
        seller.hold("A", "hold")
        seller.send()
    else:
        stop = t.Waive(seller.member, bytes.fromhex(sale.id), t.Stopped())
        send_once = functools.cache(lambda: sale.desk.send([stop], stop.member)[0].height)
        with overtaken(sale.desk, "/v1/envelopes", send_once) as network:
            assert seller.send(network)["cancel-A"] == "pending"
        assert send_once.cache_info().misses == 1
    assert sale.desk.outcome(f"settle {sale.id}") == "withheld"
    assert "A: pdg_cxl, mtchd, pdg PREA" in seller.news()
