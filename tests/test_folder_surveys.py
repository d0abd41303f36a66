"""What a folder learns from a member's notices, where relays prune them at a chosen moment."""

import contextlib
import datetime
import io
import json
import re
import urllib.error

import tallyrun as t
from devnet import eventually
from folders import freeze, pending
from iso import APPLE, NEXT_WEEK
from test_clearing_settler import edit_the_addresses, relay_before
from test_folder_corrections import desk, pair  # noqa: F401
from test_lost_journals import Folder
from test_pruned_journals import send_and_match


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
        folder.seller.send()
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
