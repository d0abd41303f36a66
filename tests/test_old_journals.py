"""What release 0.4.0 has finished, or left half done, goes on and sends nothing twice."""

import contextlib
import json
import subprocess

import pytest

import desk as desks
import tallyrun as t
from desk import ISSUER, Desk, in_seconds
from devnet import ROOT, eventually
from folders import freeze, marks, match, offices, pending, raise_the_protocol, sell, signed
from iso import APPLE
from tallyrun._hashing import digest


@pytest.fixture
def old_release(monkeypatch):
    """Within it, commands are those of an earlier release."""

    @contextlib.contextmanager
    def old_release(release="0.4.0"):
        script = ROOT / "tests/old-network/build-old-release"
        folder = subprocess.check_output([script, release], text=True).strip()
        if not folder:
            pytest.skip(f"git does not have release {release}")
        with monkeypatch.context() as patch:
            patch.setattr(desks, "TALLYRUN", f"{folder}/tallyrun")
            yield

    return old_release


@pytest.fixture
def first_protocol():
    return 2


@pytest.fixture
def desk(hasty_network):
    with t.BlockingClient(t.Client(hasty_network.genesis, hasty_network.urls)) as client:
        desk = Desk(hasty_network, client)
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        desk.run("keys new stranger.key")
        desk.key(1)
        yield desk


def let_envelopes_expire(desk):
    horizon = in_seconds(8)
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > horizon)


def cut_after_last(journal, kind):
    """As a kill leaves it."""
    lines = journal.read_text().splitlines(keepends=True)
    last = max(nth for nth, line in enumerate(lines) if kind in json.loads(line))
    journal.write_text("".join(lines[: last + 1]))


def test_a_finished_folder_sends_nothing_and_its_doubles_can_each_be_cancelled(old_release, desk):
    seller, buyer = pair = offices(desk, 1, 2)
    with old_release():
        freeze(seller)
        sell(*pair, "resent", 5, 5)
        seller.send(status=3)
        freeze(seller, False)
        sell(*pair, "resend", 5, 5)
        sell(*pair, "resend", 5, 5, file="copy")
        sell(*pair, "original")
        sell(*pair, "double", cash=900, link="original")
        sell(*pair, "amended", common_id="X")
        sell(*pair, "cancelled", 6, 6)
        seller.cancel("cancelled", "DELI")
        seller.cancel("later", "DELI")
        seller.send(status=3)
        sell(*pair, "amendment", cash=91, common_id="X", link="amended")
        sell(*pair, "later", 7, 7)
        seller.send(status=3)
        [side] = (it for it in desk.client.pending_sides(1) if it.reference == "amendment")
        waive = f"waive {match(side, buyer).hex()} --member 1"
        seller.cancel("amendment", "DELI")
        results = seller.send(status=3)
    raise_the_protocol(desk)
    before, answers = signed(seller.inbox / ".journal"), set(seller.outbox.iterdir())
    assert seller.send(status=3) == results
    assert set(seller.outbox.iterdir()) == answers
    desk.run(f"{waive} --withdraw")
    seller.send("--again", 3)
    assert signed(seller.inbox / ".journal") == before
    assert pending(seller) == ["double", "later", "original", "resend"]

    for reference in ("original", "double", "amendment"):
        seller.cancel(reference, "DELI", file=f"end-{reference}")
    sell(*pair, "twin", 5, 5)
    seller.send(status=3)
    assert pending(seller) == ["later", "resend", "twin"]
    assert list(marks(seller).values()) == [t.Mark.WAIVED]


def test_an_old_link_is_remembered_once_its_file_is_archived(old_release, desk):
    seller, _ = pair = offices(desk, 1, 2)
    with old_release():
        sell(*pair, "A")
        seller.send()
        seller.cancel("A", "DELI")
        sell(*pair, "B", cash=89, link="A")
        seller.send()
    seller.send()
    for file in seller.inbox.glob("*.xml"):
        file.unlink()
    sell(*pair, "C", cash=88, link="A")
    assert 'would not replace "B"' in desk.complaint(seller.sending, 3)


def test_a_run_that_took_several_lines_does_not_correct_itself(old_release, desk):
    seller, _ = pair = offices(desk, 1, 2)
    for number in range(10_000):
        (seller.inbox / f"M{number}.xml").touch()
    sell(*pair, "A")
    sell(*pair, "Z", cash=91)
    freeze(seller)
    with old_release():
        seller.send(status=3)
    freeze(seller, False)
    seller.send("--again", 3)
    assert pending(seller) == ["A", "Z"]


def test_a_folder_whose_envelope_has_committed_unseen_or_was_never_signed(old_release, desk):
    for members, has_signed in [((1, 2), False), ((3, 4), True)]:
        seller, _ = pair = offices(desk, *members)
        for reference in "AB":
            sell(*pair, reference)
        with old_release():
            if has_signed:
                seller.send()
                cut_after_last(seller.inbox / ".journal", "signed")
            else:
                desk.run(f"{seller.sending} --reader 1.key --key missing.key", [1])
        sell(*pair, "C")
        assert seller.send() == dict.fromkeys("ABC", "pending")
        assert [it.reference for it in signed(seller.inbox / ".journal")] == pending(seller)


def test_a_folder_whose_first_envelope_has_expired_before_others_in_doubt(old_release, desk):
    seller, _ = pair = offices(desk, 1, 2)
    references = sorted(f"S{it}" for it in range(4_000))
    for reference in references:
        sell(*pair, reference)
    with old_release():
        # The second round signs the rows of the gap anew.
        for _ in range(2):
            desk.run(f"{seller.sending} --reader 1.key --key stranger.key", [5, 6])
            let_envelopes_expire(desk)
            desk.run(f"{seller.sending} --reader 1.key --key missing.key", [6])
        assert set(seller.send("--status", 6).values()) == {"unsent", "unknown"}
    raise_the_protocol(desk)
    assert seller.send() == dict.fromkeys(references, "pending")
    assert pending(seller) == references


def test_a_file_goes_on_from_each_line_of_its_journal(old_release, desk):
    [account] = desk.empty_accounts(2)
    for number, (key, status, last_line) in enumerate(
        [("1", 0, "certified"), ("1", 0, "signed"), ("stranger", 6, "signed"), ("no", 1, "begun")],
        1,
    ):
        file = desk.network.folder / f"{number}.csv"
        row = f"transfer,1,{account},USD,1.00,{number}"
        file.write_text(f"kind,from,to,asset,quantity,reference\n{row}\n")
        with old_release():
            desk.run(f"submit {file} --reader 1.key --key {key}.key", [status])
        cut_after_last(file.with_suffix(".csv.journal"), last_line)
        if key == "stranger":
            let_envelopes_expire(desk)
        for options in ("", "--again"):
            desk.run(f"submit {file} {options}")
        assert desk.holdings(account) == {t.CASH: 100 * number}


@pytest.mark.parametrize("has_failed", [True, False])
def test_a_begun_file_signs_no_close_out_of_two_stops(old_release, desk, has_failed):
    book = t.Book(121, 122, 122, 100, t.CASH, 5_000_00, desk.date)
    desk.send([book], desks.VENUE)
    [payer] = desk.empty_accounts(22)
    (desk.network.folder / "close-out.csv").write_text(
        "kind,from,to,member,obligation,asset,quantity,mark,linked\n"
        f"transfer,{payer},121,,,USD,1.00,,false\n"
        f"waive,,,21,{book.net.hex()},,,stopped,true\n"
        f"waive,,,22,{book.net.hex()},,,stopped,true\n"
        f"transfer,{payer},121,,,USD,1250.00,,false\n"
    )
    with old_release():
        desk.run("submit close-out.csv", [3])
    desk.fund({(payer, t.CASH): 1_251_00})
    desk.run("submit close-out.csv", [3])
    if not has_failed:
        cut_after_last(desk.network.folder / "close-out.csv.journal", "begun")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    again = desk.start("submit close-out.csv --again", **pipes)
    assert "rows 2 to 4: a linked group ties two stops" in again.communicate()[0]
    assert again.returncode == (3 if has_failed else 6)
    assert desk.holdings(payer) == {t.CASH: 1_250_00 if has_failed else 1_251_00}


@pytest.mark.parametrize("other_side", ["matches", "differs", "is missing"])
def test_a_begun_file_pays_for_no_delivery_that_stays_pending(desk, other_side):
    [payer] = desk.empty_accounts(22)
    terms = f"T@{desk.date},{desk.date},S122"
    last = {"matches": 3, "differs": 4}.get(other_side)
    (desk.network.folder / "half.csv").write_text(
        "kind,from,to,member,account,counterparty,trade,valid_until,asset,quantity,cash,linked\n"
        f"deliver,,,21,121,22,{terms},3,0,true\n"
        f"transfer,{payer},121,,,,,,USD,1.00,,false\n"
        + (f"receive,,,22,{payer},21,{terms},{last},0,false\n" if last else "")
    )
    file = digest("bulk-file", (desk.network.folder / "half.csv").read_bytes()).hex()
    network = json.loads((desk.network.folder / "network.json").read_text())["network"]
    begun = {"begun": {"network": network, "file": file}}
    (desk.network.folder / "half.csv.journal").write_text(json.dumps(begun) + "\n")
    desk.fund({(payer, t.CASH): 1_00})
    status = {"matches": 0, "differs": 3}.get(other_side, 6)
    desk.run("submit half.csv", [status])
    assert desk.holdings(payer) == ({122: 3} if other_side == "matches" else {t.CASH: 1_00})
    before = signed(desk.network.folder / "half.csv.journal")
    desk.run("submit half.csv --again", [status])
    assert signed(desk.network.folder / "half.csv.journal") == before
