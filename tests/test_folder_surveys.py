"""What a folder learns from a member's notices, where relays prune them at a chosen moment."""

import contextlib
import csv
import datetime
import io
import json
import re
import urllib.error

import pytest

import tallyrun as t
from devnet import eventually
from folders import freeze, pending
from iso import APPLE, NEXT_WEEK, TODAY
from known_issue import KnownIssue
from test_clearing_settler import edit_the_addresses, relay_before
from test_folder_corrections import desk, pair  # noqa: F401
from test_lost_journals import DAY_MS, Folder
from test_pruned_journals import send_and_match, settle


@contextlib.contextmanager
def pruning(folder, is_pruned):
    """`is_pruned` takes the number of each notice that a command asks for."""

    def alter(path, truth):
        asked = re.search(r"/notices\?from=(\d+)", path)
        if asked and is_pruned(int(asked[1])):
            problem = json.dumps({"code": "pruned", "message": "pruned"}).encode()
            raise urllib.error.HTTPError(path, 410, "", None, io.BytesIO(problem))
        return truth

    def restore(listed):
        for validator, url in zip(listed, folder.desk.network.urls, strict=True):
            validator["api"] = url

    with contextlib.ExitStack() as stack:
        stack.callback(edit_the_addresses, folder.desk, restore)
        for validator in range(4):
            stack.enter_context(relay_before(folder.desk, validator, alter))
        yield


def block_time(folder):
    """Of a new block."""
    folder.desk.send([t.Transfer(0, 100, t.CASH, 1)], 0)
    return folder.desk.client.account(0).proof.checkpoint.time


def sell_at(folder, time, reference, *terms, **options):
    folder.sell(reference, *terms, **options)
    written = datetime.datetime.fromtimestamp(time // 1_000, datetime.UTC).isoformat()
    path = folder.seller.inbox / f"{reference}.xml"
    path.write_text(path.read_text().replace(f"<Dt>{NEXT_WEEK}</Dt>", f"<DtTm>{written}</DtTm>"))


def redate(folder, reference, days_ago):
    day = datetime.date.fromisoformat(TODAY) - datetime.timedelta(days_ago)
    path = folder.seller.inbox / f"{reference}.xml"
    end = "</Dt></Dt></TradDt>"
    path.write_text(path.read_text().replace(f"{TODAY}{end}", f"{day}{end}"))


def results(folder):
    with open(f"{folder.seller.inbox}.results.csv") as file:
        return list(csv.DictReader(file))


def leave_a_notice(folder, reference):
    folder.sell(reference, 1, 1)
    send_and_match(folder, reference)


def test_a_survey_that_pruning_overtakes_goes_on_and_misses_no_open_trade(pair):  # noqa: F811
    folder, asked = Folder(pair, False), []

    def is_pruned_once_found(number):
        asked.append(number)
        return number == 0 and asked.count(0) > 1

    folder.sell("A")
    send_and_match(folder, "A")
    leave_a_notice(folder, "later")
    folder.archive("later")
    folder.forget()
    folder.sell("B", 11, link="A")
    with pruning(folder, is_pruned_once_found):
        assert folder.seller.send(status=3) == {"A": "duplicate_instruction", "B": "refused"}
    assert asked.count(0) > 1


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI89")
def test_what_fell_due_after_the_oldest_notice_can_be_corrected(pair):  # noqa: F811
    folder = Folder(pair, False)
    for reference in "pruned", "oldest":
        leave_a_notice(folder, reference)
    due = block_time(folder) + 1_000
    freeze(folder.seller)
    sell_at(folder, due, "A")
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    folder.archive("A")
    eventually(lambda: block_time(folder) > due)
    sell_at(folder, due, "B", 11, link="A")
    with pruning(folder, lambda number: number == 0):
        folder.desk.run(folder.seller.sending, [0, 3])
    if any("have pruned the notices" in row["reason"] for row in results(folder)):
        raise KnownIssue("the correction is refused, though the journal is whole")
    folder.expect("B")


def test_but_not_if_it_has_settled_since_and_only_its_match_is_pruned(pair):  # noqa: F811
    folder = Folder(pair, False)
    seller, buyer = pair
    due = block_time(folder) + 3_000
    sell_at(folder, due, "A")
    obligation = send_and_match(folder, "A")
    leave_a_notice(folder, "oldest")
    folder.archive("oldest")
    folder.desk.run(f"upkeep issue 10 {APPLE} --to {seller.account}")
    folder.desk.fund({(buyer.account, t.CASH): 90_00})
    eventually(lambda: block_time(folder) > due)
    eventually(lambda: folder.desk.owed(seller.member, due=True))
    folder.desk.run(f"settle {obligation}")
    folder.forget()
    sell_at(folder, due, "B", 11, link="A")
    with pruning(folder, lambda number: number == 0):
        assert seller.send("--again --uncorrected", 3)["B"] == "refused"
    assert pending(seller) == []


def mend_settle_and_correct(folder, due, waits):
    """The journal knows `A` only as rejected, and as `due`. Returns its correction's result."""
    freeze(folder.seller)
    sell_at(folder, due, "A")
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    folder.copy = folder.journal.read_bytes()
    folder.sell("A", day=TODAY)
    settle(folder, send_and_match(folder, "A"))
    height = folder.desk.send([t.Transfer(0, 100, t.CASH, 1)], 0)[0].height
    parties = folder.desk.network.get(0, f"/v1/parties?min_height={height}")
    oldest = int(parties[folder.seller.member]["notices"])
    # Its day is another, so that it puts no correction in doubt.
    folder.sell("oldest", 1, 1)
    redate(folder, "oldest", 2)
    send_and_match(folder, "oldest")
    folder.archive("A", "oldest")
    if waits:
        eventually(lambda: block_time(folder) > due)
    folder.forget()
    folder.sell("B", 11, link="A", day=TODAY)
    with pruning(folder, lambda number: number < oldest):
        folder.desk.run(folder.seller.sending, [0, 3])
    [row] = results(folder)
    return row


def test_nor_if_it_was_mended_to_an_earlier_date_and_has_settled(pair):  # noqa: F811
    folder = Folder(pair, False)
    row = mend_settle_and_correct(folder, block_time(folder) + 5_000, waits=True)
    assert "have pruned the notices" in row["reason"]
    assert pending(folder.seller) == []


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI115")
def test_nor_while_its_first_date_lies_ahead(pair):  # noqa: F811
    folder = Folder(pair, False)
    row = mend_settle_and_correct(folder, block_time(folder) + 3 * DAY_MS, waits=False)
    if row["now"] == "pending":
        raise KnownIssue("the correction of a settled trade is live")


def test_a_new_folder_may_reuse_the_txid_of_a_trade_whose_match_is_pruned(pair):  # noqa: F811
    folder = Folder(pair, False)
    folder.sell("A", day=TODAY)
    redate(folder, "A", 2)
    settle(folder, send_and_match(folder, "A"))
    folder.forget()
    folder.sell("A", 7, 70)
    with pruning(folder, lambda number: number == 0):
        assert folder.seller.send() == {"A": "pending"}
