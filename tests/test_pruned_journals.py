"""What a folder does once validators have pruned the turns that its journal lacks.

Each story yields when it is ready for the pruning, which all share, and then gets an export.
"""

import contextlib
import itertools
import shutil

import pytest

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import eventually
from folders import Folder, freeze, move_the_trade_date, offices, pending, rejected
from iso import APPLE, TODAY
from readers import Postgres
from test_folder_corrections import Sale
from test_folder_pruned import TIGHT, restart, serves


def no_correction_goes_beside_an_archived_one(folder):
    folder.sell("A")
    folder.seller.send()
    folder.seller.cancel("A", "DELI")
    folder.seller.send()
    folder.back_up()
    folder.sell("B", 11, link="A")
    folder.send_and_match("B")
    folder.archive("B")
    export = yield
    folder.forget()
    folder.sell("C", 12, link="A")
    folder.recover(export)
    assert 'would not replace "B"' in folder.refusals()


def a_withdrawn_request_is_not_repeated(folder):
    sale = Sale(*folder.pair)
    folder.back_up()
    for step in "ask", "withdraw", "grant":
        sale.do(step)
    export = yield
    folder.forget()
    folder.recover(export)
    folder.seller.send("--again")
    assert len(folder.desk.owed(folder.seller.member)) == 1


def a_rejected_instruction_can_be_corrected(folder):
    folder.sell("early", 1, 1)
    folder.send_and_match("early")
    yield
    folder.reject("A", day=TODAY)
    folder.archive("A")
    folder.sell("B", 11, link="A", day=TODAY)
    folder.seller.send()
    folder.expect("B")


def a_settled_twin_is_not_sent_into_a_gap(folder):
    seller = folder.seller
    own = seller.account
    [seller.account] = folder.desk.empty_accounts(seller.member)
    freeze(seller)
    folder.sell("T1", day=TODAY)
    seller.account = own
    folder.sell("T2", day=TODAY)
    folder.settle(folder.send_and_match("T2", 3))
    folder.archive("T1")
    export = yield
    folder.forget()
    folder.recover(export)
    seller.send("--again")
    assert pending(seller) == []


def a_rejected_file_is_held_back(folder):
    folder.sell("early", 1, 1)
    folder.send_and_match("early")
    folder.archive("early")
    folder.reject("A")
    export = yield
    folder.forget()
    folder.recover(export)
    assert folder.seller.send(status=3) == {"A": "frozen"}


def a_copy_that_ends_in_an_envelope_goes_on(folder):
    folder.sell("A")
    folder.seller.send()
    lines = folder.journal.read_bytes().splitlines(keepends=True)
    last = max(nth for nth, line in enumerate(lines) if line.startswith(b'{"noted"'))
    folder.copy = b"".join(lines[: last + 1])
    folder.send_and_match("A")
    export = yield
    folder.forget()
    folder.sell("N")
    folder.sell("B", 11, link="A")
    assert folder.seller.send(status=6)["B"] == "refused"
    folder.expect("N")
    folder.archive("B")
    folder.desk.run(f"recover {folder.seller.inbox} {export}")
    folder.seller.send()


def a_settled_trade_is_not_advised_as_unsent(folder):
    folder.sell("A", day=TODAY)
    folder.desk.key(1)
    folder.desk.run(f"{folder.seller.sending} --reader 1.key --key missing.key", [1])
    folder.back_up()
    Sale(*folder.pair).do("settle")
    folder.archive("A")
    export = yield
    folder.forget()
    shutil.rmtree(folder.seller.outbox)
    folder.recover(export)
    assert folder.seller.send() == {}
    assert not rejected(folder.seller)


def a_trade_that_was_mended_to_an_earlier_date_and_has_settled_is_not_corrected(folder):
    folder.reject("A")
    folder.back_up()
    folder.sell("A", day=TODAY)
    folder.settle(folder.send_and_match("A"))
    folder.archive("A")
    export = yield
    folder.forget()
    folder.sell("B", 11, link="A", day=TODAY)
    folder.recover(export)
    assert 'would not replace "A"' in folder.refusals("--timeout 5s")
    assert pending(folder.seller) == []


def without_an_export_it_begins_afresh_behind_a_fence(folder):
    folder.sell("A", day=TODAY)
    move_the_trade_date(folder.seller, "A", -1)
    folder.settle(folder.send_and_match("A"))
    yield
    folder.forget()
    folder.sell("N", 5)
    folder.stops("tallyrun recover")
    assert "pruned" in folder.desk.complaint(f"recover {folder.seller.inbox}")
    assert folder.seller.send("--new", 3) == dict.fromkeys("AN", "held_back")
    folder.archive("A")
    folder.seller.send("--again --uncorrected")
    folder.expect("N")


STORIES = [
    no_correction_goes_beside_an_archived_one,
    a_withdrawn_request_is_not_repeated,
    a_rejected_instruction_can_be_corrected,
    a_settled_twin_is_not_sent_into_a_gap,
    a_rejected_file_is_held_back,
    a_copy_that_ends_in_an_envelope_goes_on,
    a_settled_trade_is_not_advised_as_unsent,
    a_trade_that_was_mended_to_an_earlier_date_and_has_settled_is_not_corrected,
    without_an_export_it_begins_afresh_behind_a_fence,
]


@pytest.fixture(scope="module")
def begun(tmp_path_factory):
    with (
        open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk,
        contextlib.closing(Postgres()) as postgres,
    ):
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        sellers = dict(zip(STORIES, itertools.count(1, 2)))
        begun = {it: it(Folder(offices(desk, id, id + 1))) for it, id in sellers.items()}
        for story in begun.values():
            next(story)
        url = postgres.create()
        desk.run(f"export --once --postgres {url}")
        payment = t.Transfer(0, 100, t.CASH, 1)
        height = desk.send([payment], 0)[0].height
        parties = desk.network.get(0, f"/v1/parties?min_height={height}")
        last_notices = [
            f"/v1/members/{id}/notices?from={int(parties[id]['notices']) - 1}"
            for id in sellers.values()
        ]
        restart(desk, TIGHT)

        def is_pruned():
            desk.send([payment] * 8_000, 0)
            oldest = (int(desk.network.get(it, "/v1/status")["oldest"]) for it in range(4))
            is_served = (serves(desk, it, path) for it in range(4) for path in last_notices)
            return min(oldest) > height and not any(is_served)

        eventually(is_pruned)
        # Each story needs the notices that it makes from here on.
        restart(desk, {"retention_mib": 10_000})
        yield begun, f"--postgres {url}"


@pytest.mark.parametrize("story", STORIES)
def test_after_pruning(begun, story):
    stories, export = begun
    with pytest.raises(StopIteration):
        stories[story].send(export)
