"""What a folder does once validators have pruned the notices that its journal lacks.

Each story yields when it is ready for the pruning, which all share.
"""

import itertools
import shutil

import pytest

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import eventually
from folders import freeze, match, offices, rejected, the_note
from iso import APPLE, TODAY
from known_issue import KnownIssue
from test_folder_corrections import Sale
from test_folder_pruned import TIGHT, restart, serves
from test_lost_journals import Folder


def send_and_match(folder, reference, status=0):
    folder.seller.send(status=status)
    sides = folder.desk.client.pending_sides
    [side] = eventually(
        lambda: [it for it in sides(folder.seller.member) if it.reference == reference]
    )
    return match(side, folder.buyer).hex()


def settle(folder, obligation):
    desk, seller = folder.desk, folder.seller
    desk.run(f"upkeep issue 10 {APPLE} --to {seller.account}")
    desk.fund({(folder.buyer.account, t.CASH): 90_00})
    eventually(lambda: desk.owed(seller.member, due=True))
    desk.run(f"settle {obligation}")


def no_correction_goes_beside_an_archived_one(folder):
    folder.sell("A")
    folder.seller.send()
    folder.seller.cancel("A", "DELI")
    folder.seller.send()
    folder.copy = folder.journal.read_bytes()
    folder.sell("B", 11, link="A")
    send_and_match(folder, "B")
    folder.archive("B")
    yield
    folder.forget()
    folder.sell("C", 12, link="A")
    assert 'such as "B"' in folder.refusals()


def a_new_twin_skips_the_number_of_an_open_trade(folder):
    folder.sell("T9")
    send_and_match(folder, "T9")
    folder.archive("T9")
    yield
    folder.forget()
    folder.sell("T10")
    assert folder.seller.send() == {"T10": "pending"}


def a_withdrawn_request_is_not_repeated(folder):
    sale = Sale(*folder.pair)
    folder.copy = folder.journal.read_bytes()
    for step in "ask", "withdraw", "grant":
        sale.do(step)
    yield
    folder.forget()
    if folder.seller.send()["cancel-A"] == "done":
        raise KnownIssue("a withdrawn request has ended the trade")


def a_rejected_instruction_can_be_corrected(folder):
    folder.sell("early", 1, 1)
    send_and_match(folder, "early")
    yield
    freeze(folder.seller)
    folder.sell("A", day=TODAY)
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    folder.archive("A")
    folder.sell("B", 11, link="A", day=TODAY)
    if "have pruned the notices" in folder.refusals():
        raise KnownIssue("the correction is refused, though the journal is whole")


def a_settled_twin_is_not_sent_into_a_gap(folder):
    desk, seller = folder.desk, folder.seller
    own = seller.account
    [seller.account] = desk.empty_accounts(seller.member)
    freeze(seller)
    folder.sell("T1", day=TODAY)
    seller.account = own
    folder.sell("T2", day=TODAY)
    obligation = send_and_match(folder, "T2", 3)
    desk.run(f"upkeep issue 10 {APPLE} --to {own}")
    desk.fund({(folder.buyer.account, t.CASH): 90_00})
    eventually(lambda: desk.owed(seller.member, due=True))
    desk.run(f"settle {obligation}")
    folder.archive("T1")
    yield
    folder.forget()
    if seller.send() == {"T2": "pending"}:
        raise KnownIssue("a settled TxId is accepted again")


def the_note_opens_no_gap_for_a_settled_twin(folder):
    desk, seller = folder.desk, folder.seller
    own = seller.account
    [frozen] = [seller.account] = desk.empty_accounts(seller.member)
    freeze(seller)
    folder.sell("T1", day=TODAY)
    seller.account = own
    folder.sell("T2", day=TODAY)
    settle(folder, send_and_match(folder, "T2", 3))
    desk.send([t.Unfreeze(frozen)], seller.member)
    yield
    folder.forget(keeps_the_note=True)
    assert seller.send(status=3)["T2"] == "duplicate_instruction"


def an_old_note_rejects_no_settled_trade(folder):
    freeze(folder.seller)
    folder.sell("A", day=TODAY)
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    note = the_note(folder.seller)
    old = note.read_bytes()
    folder.seller.send("--again")
    settle(folder, send_and_match(folder, "A"))
    yield
    note.write_bytes(old)
    folder.forget(keeps_the_note=True)
    shutil.rmtree(folder.seller.outbox)
    assert folder.seller.send(status=3) == {"A": "duplicate_instruction"}
    assert not rejected(folder.seller)


def a_rejected_file_is_held_back(folder):
    folder.sell("early", 1, 1)
    send_and_match(folder, "early")
    folder.archive("early")
    freeze(folder.seller)
    folder.sell("A")
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    yield
    folder.forget(keeps_the_note=True)
    if folder.seller.send() == {"A": "pending"}:
        raise KnownIssue("a file that was advised as rejected is live")


def a_copy_that_ends_in_an_envelope_goes_on(folder):
    folder.sell("A")
    folder.seller.send()
    lines = folder.journal.read_bytes().splitlines(keepends=True)
    last = max(nth for nth, line in enumerate(lines) if line.startswith(b'{"signed"'))
    folder.copy = b"".join(lines[: last + 1])
    send_and_match(folder, "A")
    yield
    folder.forget()
    folder.sell("N", 5)
    if folder.seller.send("--timeout 2s", 6)["N"] != "pending":
        raise KnownIssue("the folder sends nothing more")


def a_settled_trade_is_not_advised_as_unsent(folder):
    folder.sell("A", day=TODAY)
    folder.desk.key(1)
    folder.desk.run(f"{folder.seller.sending} --reader 1.key --key missing.key", [1])
    folder.copy = folder.journal.read_bytes()
    Sale(*folder.pair).do("settle")
    folder.archive("A")
    yield
    folder.forget()
    shutil.rmtree(folder.seller.outbox)
    folder.refusals()
    if rejected(folder.seller):
        raise KnownIssue("a settled trade is advised as rejected")


STORIES = {
    no_correction_goes_beside_an_archived_one: None,
    a_new_twin_skips_the_number_of_an_open_trade: None,
    a_withdrawn_request_is_not_repeated: "FI84",
    a_rejected_instruction_can_be_corrected: "FI89",
    a_settled_twin_is_not_sent_into_a_gap: "FI91",
    the_note_opens_no_gap_for_a_settled_twin: None,
    an_old_note_rejects_no_settled_trade: None,
    a_rejected_file_is_held_back: "FI95",
    a_copy_that_ends_in_an_envelope_goes_on: "FI94",
    a_settled_trade_is_not_advised_as_unsent: "FI97",
}


@pytest.fixture(scope="module")
def begun(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        sellers = dict(zip(STORIES, itertools.count(1, 2)))
        begun = {it: it(Folder(offices(desk, id, id + 1), False)) for it, id in sellers.items()}
        for story in begun.values():
            next(story)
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
            return not any(serves(desk, it, path) for it in range(4) for path in last_notices)

        eventually(is_pruned)
        # Each story needs the notices that it makes from here on.
        restart(desk, {"retention_mib": 10_000})
        yield begun


def case(story, issue):
    marks = [pytest.mark.xfail(strict=True, raises=KnownIssue, reason=issue)] if issue else []
    return pytest.param(story, marks=marks)


@pytest.mark.parametrize("story", [case(*it) for it in STORIES.items()])
def test_after_pruning(begun, story):
    next(begun[story], None)
