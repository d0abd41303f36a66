"""A folder whose journal is lost, old or copied stops until it is whole."""

import copy
import shutil

import pytest

import tallyrun as t
from devnet import eventually
from folders import (
    DAY_MS,
    MIDNIGHT,
    Folder,
    move_the_trade_date,
    pending,
    rejected,
    sell,
)
from iso import NEXT_WEEK
from test_folder_corrections import Sale, desk, pair  # noqa: F401


@pytest.fixture(params=["lost", "old"])
def folder(request, pair):  # noqa: F811
    return Folder(pair, request.param == "old")


@pytest.fixture
def fresh(pair):  # noqa: F811
    return Folder(pair)


def lose_and_recover(folder):
    folder.forget()
    folder.recover()


def test_no_correction_goes_beside_an_archived_original(folder):
    folder.sell("A")
    folder.seller.send()
    folder.archive("A")
    folder.sell("B", 11, link="A")
    lose_and_recover(folder)
    for options in "", "--again --uncorrected":
        assert 'would not replace "A"' in folder.refusals(options)
    assert ("sese.024", "B") in rejected(folder.seller)
    folder.seller.cancel("A", "DELI")
    assert folder.seller.send("--again") == {"B": "pending", "cancel-A": "done"}


def test_no_original_goes_beside_an_archived_correction(folder):
    folder.reject("A")
    folder.sell("B", 11, link="A")
    folder.seller.send(status=3)
    folder.archive("B")
    lose_and_recover(folder)
    assert 'a file for "B" has a newer' in folder.refusals("--again --uncorrected")
    folder.expect("B")


def test_a_new_identical_trade_gets_the_next_number(folder):
    folder.sell("T9")
    folder.seller.send()
    folder.sell("T10")
    lose_and_recover(folder)
    assert folder.seller.send() == {"T9": "pending", "T10": "pending"}
    folder.seller.cancel("T10", "DELI")
    folder.seller.send()
    folder.expect("T9")


@pytest.mark.parametrize("before", ["ask withdraw", "stop", "ask", ""])
def test_a_withdrawn_request_is_not_repeated(fresh, before):
    sale = Sale(*fresh.pair)
    for step in before.split():
        sale.do(step)
    fresh.back_up()
    fresh.seller.cancel("A", "DELI", file="request")
    fresh.seller.send()
    sale.do("withdraw")
    sale.do("grant")
    lose_and_recover(fresh)
    results = fresh.seller.send("--again")
    assert (results["A"], results["request"]) == ("due", "withdrawn")
    fresh.seller.cancel("A", "DELI", file="another")
    assert fresh.seller.send()["another"] == "done"


def test_the_txid_of_a_settled_trade_is_not_accepted_with_another_trade_date(fresh):
    Sale(*fresh.pair).do("settle")
    move_the_trade_date(fresh.seller, "A", -1)
    lose_and_recover(fresh)
    assert "an instruction with other terms has had it" in fresh.refusals("--again --uncorrected")
    assert pending(fresh.seller) == []


def test_a_side_from_elsewhere_holds_up_no_file(folder):
    seller, buyer = folder.pair
    date = MIDNIGHT + 7 * DAY_MS
    terms = 5, 1, 0, f"X@{date}", date + 28 * DAY_MS
    side = t.Instruction(seller.member, t.Side.DELIVER, seller.account, buyer.member, *terms)
    seller.desk.send([side.dated(date)], seller.member)
    folder.sell("N")
    assert seller.send() == {"N": "pending"}


def test_a_rejected_file_is_not_sent_as_new(folder):
    folder.reject("A")
    lose_and_recover(folder)
    assert folder.seller.send(status=3) == {"A": "frozen"}
    assert folder.seller.send("--again") == {"A": "pending"}


def test_nor_is_one_that_was_refused_in_a_run_that_sent_nothing(folder):
    folder.sell("A", isin="GB00B03MLX29")
    folder.seller.send(status=3)
    lose_and_recover(folder)
    assert "--again says why" in folder.refusals()
    assert "ISIN" in folder.refusals("--again")


def test_a_refusal_is_advised_only_once_its_turn_has_run_and_then_once(folder):
    seller = folder.seller
    folder.sell("A", isin="GB00B03MLX29")
    other_key = folder.desk.key(folder.buyer.member)
    assert "unauthorized" in folder.desk.run(f"{seller.sending} {other_key}", [1, 3, 6])
    assert rejected(seller) == set()
    seller.send(status=3)
    folder.sell("B", isin="GB00B03MLX29")
    lose_and_recover(folder)
    seller.send(status=3)
    assert rejected(seller) == {("sese.024", "A"), ("sese.024", "B")}
    assert len(list(seller.outbox.glob("*.xml"))) == 2


def test_another_machine_advises_no_rejection_of_a_txid_that_was_mended_since(fresh):
    fresh.sell("A", isin="GB00B03MLX29")
    fresh.seller.send(status=3)
    fresh.sell("A")
    fresh.seller.send()
    shutil.rmtree(fresh.seller.outbox)
    lose_and_recover(fresh)
    assert (fresh.seller.send(), rejected(fresh.seller)) == ({"A": "pending"}, set())


def test_a_folder_of_two_members_says_whose_series_it_has(fresh):
    seller, buyer = fresh.pair
    buyer.inbox = seller.inbox
    fresh.sell("S")
    buyer.instruct("P", "RECE", seller, 10, 90, day=NEXT_WEEK)
    assert "--party" in fresh.desk.complaint(seller.sending)
    assert seller.send(fresh.desk.key(seller.member), 3) == {"P": "unauthorized", "S": "pending"}
    assert seller.send("--again") == {"P": "matched", "S": "matched"}


def test_notes_have_neither_names_of_files_nor_reasons(fresh):
    fresh.sell("A", isin="GB00B03MLX29", file="private-name")
    fresh.seller.send(status=3)
    assert b"private-name" in fresh.journal.read_bytes()
    lose_and_recover(fresh)
    for words in b"private-name", b"ISIN":
        assert words not in fresh.journal.read_bytes()
        assert words.hex() not in fresh.journal.read_text()


def test_no_instruction_goes_before_the_eve_of_its_trade_date(fresh):
    for reference, days in ("near", 1), ("far", 3):
        fresh.sell(reference)
        move_the_trade_date(fresh.seller, reference, days)
    assert fresh.seller.send(status=3) == {"near": "pending", "far": "refused"}


def copy_of(office, name):
    other = copy.copy(office)
    other.inbox, other.outbox = (
        path.with_name(f"{path.name}-{name}") for path in (office.inbox, office.outbox)
    )
    shutil.copytree(office.inbox, other.inbox)
    return other


def test_copies_that_run_at_once_send_each_of_identical_trades_once(folder):
    references = sorted(f"T{number}" for number in range(40))
    for reference in references:
        folder.sell(reference)
    copies = [copy_of(folder.seller, name) for name in "abc"]
    # So each would give the trades other numbers.
    for nth, office in enumerate(copies):
        (office.inbox / f"T{nth}.xml").unlink()
    runs = [folder.desk.start(office.sending) for office in copies]
    assert {run.wait() for run in runs} == {0, 6}
    for office in copies:
        folder.desk.run(f"recover {office.inbox}")
        assert set(office.send().values()) == {"pending"}
    folder.expect(*references)


def test_a_second_folder_names_its_series_on_every_run(fresh):
    second = copy_of(fresh.seller, "second")
    fresh.sell("A")
    fresh.seller.send()
    sell(second, fresh.buyer, "B", 5)
    assert second.send(status=6) == {"B": "unknown"}
    assert second.send("--series bonds") == {"B": "pending"}
    assert "give --series bonds" in fresh.desk.complaint(second.sending, 6)
    assert fresh.seller.send() == {"A": "pending"}


def test_a_folder_that_begins_afresh_holds_back_what_may_be_old(fresh):
    seller = fresh.seller
    for reference in "live", "broken":
        fresh.sell(reference)
        move_the_trade_date(seller, reference, -1)
    seller.send()
    fresh.forget()
    fresh.sell("broken", 0)
    fresh.sell("new", 5)
    move_the_trade_date(seller, "broken", -1)
    seller.cancel("gone", "DELI")
    held = dict.fromkeys(["live", "broken", "cancel-gone"], "held_back")
    for options in "--new", "--again":
        assert seller.send(options, 3) == {**held, "new": "pending"}
    lose_and_recover(fresh)
    fresh.sell("late", 6)
    move_the_trade_date(seller, "late", -1)
    assert seller.send(status=3) == {**held, "new": "pending", "late": "held_back"}
    assert rejected(seller) == set()

    fresh.archive(*held)
    assert seller.send("--again --uncorrected") == {"new": "pending", "late": "pending"}
    seller.cancel("late", "DELI")
    assert seller.send()["cancel-late"] == "done"
    fresh.expect("broken", "live", "new")


# The second says that it begins afresh, and sets no fence.
@pytest.mark.parametrize("note", [b"spoilt", bytes([1, 2, 0, 0, 0])])
def test_a_turn_that_no_folder_has_sent_stops_the_folder_until_it_begins_afresh(fresh, note):
    seller, client = fresh.seller, fresh.desk.client
    fresh.sell("A")
    seller.send()
    head = eventually(
        lambda: (it := client.series(seller.member, "iso").series).turns == 2 and it.head
    )
    fresh.desk.send([t.Turn(seller.member, "iso", head, note)], seller.member)
    fresh.sell("B", 5)
    fresh.recover()
    fresh.stops("no folder has sent")
    assert seller.send("--new", 3) == dict.fromkeys("AB", "held_back")
    fresh.archive("A")
    assert seller.send("--again --uncorrected") == {"B": "pending"}
