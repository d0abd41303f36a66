"""A folder whose journal is lost, or is an old copy, signs nothing for a trade that is in doubt."""

import datetime
import shutil
import subprocess

import pytest

import tallyrun as t
from desk import ISSUER, Desk
from devnet import ROOT, Devnet, eventually
from folders import freeze, lose_the_note, marks, match, pending, rejected, sell
from iso import APPLE, NEXT_WEEK, TODAY, Office
from known_issue import KnownIssue
from test_folder_corrections import Sale, desk, pair  # noqa: F401
from test_old_journals import old_release  # noqa: F401

DAY_MS = 86_400_000
MIDNIGHT = (datetime.date.fromisoformat(TODAY) - datetime.date(1970, 1, 1)).days * DAY_MS


class Folder:
    """Its journal is later lost, or put back as it was after its first run."""

    def __init__(self, offices, is_copied):
        self.seller, self.buyer = self.pair = offices
        self.desk, self.journal = self.seller.desk, self.seller.inbox / ".journal"
        self.copy = b""
        if is_copied:
            self.sell("early", 1, 1)
            self.seller.send()
            self.seller.cancel("early", "DELI")
            self.seller.send()
            self.archive("early", "cancel-early")
            self.copy = self.journal.read_bytes()

    def sell(self, *terms, **options):
        sell(*self.pair, *terms, **options)

    def archive(self, *files):
        for file in files:
            (self.seller.inbox / f"{file}.xml").unlink()

    def forget(self, keeps_the_note=False):
        self.journal.write_bytes(self.copy)
        if not keeps_the_note:
            lose_the_note(self.seller)

    def refusals(self, options=""):
        return self.desk.complaint(f"{self.seller.sending} {options}", 3)

    def expect(self, *references):
        eventually(lambda: pending(self.seller) == list(references))

    def match(self):
        sides = self.desk.client.pending_sides(self.seller.member)
        return {side.reference: match(side, self.buyer).hex() for side in sides}


@pytest.fixture(params=["lost", "old"])
def folder(request, pair):  # noqa: F811
    return Folder(pair, request.param == "old")


def test_no_correction_goes_beside_an_archived_original(folder):
    folder.sell("A")
    folder.seller.send()
    folder.archive("A")
    folder.forget()
    folder.sell("B", 11, link="A")
    for options in "", "--again --uncorrected":
        assert "cancel that by hand" in folder.refusals(options)
    folder.expect("A")


def test_no_original_goes_beside_an_archived_correction(folder):
    freeze(folder.seller)
    folder.sell("A")
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    folder.sell("B", 11, link="A")
    folder.seller.send(status=3)
    folder.archive("B")
    folder.forget()
    for options in "", "--again":
        assert 'such as "B"' in folder.refusals(options)
    folder.sell("later", 5, 5)
    assert folder.seller.send(status=3) == {"A": "refused", "later": "pending"}


@pytest.mark.parametrize("mistake", ["key", "names"])
def test_doubt_outlasts_a_first_run_that_fails_otherwise(folder, mistake, tmp_path):
    seller = Sale(*folder.pair).seller
    folder.forget()
    (tmp_path / "names.csv").write_text("kind,name,ledger\naccount,OTHER,1\n")
    seller.send(folder.desk.key(0) if mistake == "key" else f"--names {tmp_path}/names.csv", 3)
    seller.cancel("A", "DELI")
    folder.sell("B", cash=89, link="A")
    for options in "", "--again", "--again --uncorrected":
        assert seller.send(options, 3)["B"] == "refused"


@pytest.mark.parametrize("was_sent", [True, False])
def test_an_archived_file_is_advised_as_unsent_only_if_the_ledger_lacks_it(pair, was_sent):  # noqa: F811
    folder = Folder(pair, False)
    folder.sell("A")
    folder.desk.key(1)
    folder.desk.run(f"{folder.seller.sending} --reader 1.key --key missing.key", [1])
    folder.copy = folder.journal.read_bytes()
    if was_sent:
        folder.seller.send()
        shutil.rmtree(folder.seller.outbox)
    folder.archive("A")
    folder.forget()
    notes = folder.refusals()
    assert rejected(folder.seller) == (set() if was_sent else {("sese.024", "A")})
    assert ("do not send it anew" in notes) == was_sent


def test_a_new_identical_trade_is_not_taken_for_an_old_one(folder):
    folder.sell("T9")
    folder.seller.send()
    folder.forget()
    folder.sell("T10")
    for options, result in ("", "refused"), ("--again --uncorrected", "pending"):
        assert folder.seller.send(options, 3) == {"T9": "duplicate_instruction", "T10": result}
    folder.expect("T10", "T9")
    folder.seller.cancel("T10", "DELI")
    folder.seller.send(status=3)
    folder.expect("T9")


def test_identical_trades_are_not_cancelled_crosswise(folder):
    seller = folder.seller
    for reference in "AB":
        folder.sell(reference)
    seller.send()
    folder.forget()
    seller.send(status=3)
    folder.sell("C")
    assert seller.send(status=3)["C"] == "pending"
    folder.expect("A", "B", "C")
    folder.desk.run(f"waive {folder.match()['B']} --member {folder.buyer.member}")
    for reference in "AC":
        seller.cancel(reference, "DELI")
    assert folder.refusals().count('the identical trade "B"') == 2
    seller.cancel("B", "DELI")
    assert "cancel it by hand" in folder.refusals()
    assert set(marks(seller).values()) == {t.Mark.NONE}


def test_a_message_of_an_unknown_member_holds_up_no_other(pair, tmp_path):  # noqa: F811
    seller, buyer = pair
    (tmp_path / "names.csv").write_text("kind,name,ledger\nparty,NOBODY,99999\n")
    own = "<DlvrgSttlmPties><Pty1><Id><NmAndAdr><Nm>NOBODY</Nm></NmAndAdr></Id></Pty1>"
    changes = {"<RcvgSttlmPties>": f"{own}</DlvrgSttlmPties><RcvgSttlmPties>"}
    seller.instruct("stray", "DELI", buyer, 1, 1, changes=changes)
    sell(*pair, "A")
    options = f"--names {tmp_path}/names.csv {seller.desk.key(seller.member)}"
    assert seller.send(options, 3)["A"] == "pending"


def test_an_old_journal_does_not_repeat_a_withdrawn_request(pair):  # noqa: F811
    folder, sale = Folder(pair, False), Sale(*pair)
    folder.copy = folder.journal.read_bytes()
    sale.do("ask")
    sale.do("withdraw")
    folder.forget()
    for options in "", "--again":
        assert "has been withdrawn" in folder.refusals(options)
    folder.seller.cancel("A", "DELI", file="second")
    assert folder.seller.send(status=3)["second"] == "pending"


@pytest.mark.parametrize(
    "before",
    [
        "ask withdraw",
        "stop",
        "",
        pytest.param("ask", marks=pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI96")),
    ],
)
def test_nor_does_it_repeat_a_later_request(pair, before):  # noqa: F811
    folder, sale = Folder(pair, False), Sale(*pair)
    for step in before.split():
        sale.do(step)
    if not before:
        folder.seller.cancel("A", "RECE")
        folder.seller.send(status=3)
        folder.archive("cancel-A")
    folder.copy = folder.journal.read_bytes()
    folder.seller.cancel("A", "DELI", file="request")
    folder.seller.send()
    sale.do("withdraw")
    sale.do("grant")
    folder.forget()
    results = folder.seller.send(status=0 if before == "ask" else 3)
    if results["request"] == "done":
        raise KnownIssue("a withdrawn request has ended the trade")
    assert results == {**results, "A": "due", "request": "refused"}


def test_on_the_same_machine_no_request_is_repeated_that_had_left_no_notice(pair):  # noqa: F811
    folder, sale = Folder(pair, False), Sale(*pair)
    sale.do("ask")
    folder.copy = folder.journal.read_bytes()
    folder.seller.cancel("A", "DELI", file="request")
    folder.seller.send()
    sale.do("withdraw")
    sale.do("grant")
    folder.forget(keeps_the_note=True)
    for options in "", "--again":
        assert "has been withdrawn" in folder.refusals(options)
    folder.seller.cancel("A", "DELI", file="third")
    assert folder.seller.send(status=3)["third"] == "done"


def test_another_amount_is_a_repeat_only_within_the_tolerance(folder):
    folder.sell("A", common_id="X")
    folder.seller.send()
    for cash, result in (9_000, "refused"), (91, "duplicate_instruction"):
        folder.forget()
        folder.sell("A", cash=cash, common_id="X")
        assert folder.seller.send("--tolerance USD=1", 3) == {"A": result}


def test_a_foreign_side_does_not_use_up_its_counterpartys_number(folder):
    seller, buyer = folder.pair
    folder.sell("S")
    seller.send()
    folder.forget()
    seller.send(status=3)
    buyer.inbox = seller.inbox
    buyer.instruct("P", "RECE", seller, 10, 90, day=NEXT_WEEK)
    assert seller.send(status=3)["P"] == "matched"


def move_the_trade_date(office, file, days):
    path, element = office.inbox / f"{file}.xml", ">{}</Dt></Dt></TradDt>"
    day = datetime.date.fromisoformat(TODAY) + datetime.timedelta(days)
    path.write_text(path.read_text().replace(element.format(TODAY), element.format(day)))


def test_no_instruction_goes_before_the_eve_of_its_trade_date(pair):  # noqa: F811
    seller, _ = pair
    for reference, days in ("near", 1), ("far", 3):
        sell(*pair, reference)
        move_the_trade_date(seller, reference, days)
    assert seller.send(status=3) == {"near": "pending", "far": "refused"}


def test_a_live_txid_is_not_sent_again_with_another_trade_date(folder):
    folder.sell("A")
    move_the_trade_date(folder.seller, "A", -1)
    folder.seller.send()
    folder.forget()
    folder.sell("A")
    assert 'such as "A"' in folder.refusals()
    assert folder.seller.send("--again --uncorrected") == {"A": "pending"}


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI81")
def test_nor_is_one_that_has_settled(pair):  # noqa: F811
    folder = Folder(pair, False)
    Sale(*pair).do("settle")
    folder.forget()
    move_the_trade_date(folder.seller, "A", -1)
    if folder.seller.send() == {"A": "pending"}:
        raise KnownIssue("the TxId is accepted twice")


def test_an_amendment_by_hand_holds_up_no_file(pair):  # noqa: F811
    seller, buyer = pair
    for revision in 0, 1:
        seller.desk.run(
            f"instruct deliver {5 + revision} {APPLE} --cash 9 --settle-on {NEXT_WEEK}"
            f" --account {seller.account} --counterparty {buyer.member}"
            f" --trade X@{MIDNIGHT + 7 * DAY_MS} --revision {revision}"
        )
    sell(*pair, "N")
    assert seller.send() == {"N": "pending"}


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI83")
def test_nor_does_a_side_with_the_validity_of_a_message(pair):  # noqa: F811
    seller, buyer = pair
    date = MIDNIGHT + 7 * DAY_MS
    terms = 5, 1, 0, f"X@{date}", date + 28 * DAY_MS
    side = t.Instruction(seller.member, t.Side.DELIVER, seller.account, buyer.member, *terms)
    seller.desk.send([side.dated(date)], seller.member)
    sell(*pair, "N")
    if "that this journal lacks" in seller.desk.complaint(seller.sending, 3):
        raise KnownIssue("an unrelated file is refused")


def test_a_rejected_file_is_not_sent_because_the_journal_is_lost(folder):
    freeze(folder.seller)
    folder.sell("A")
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    folder.forget(keeps_the_note=True)
    folder.sell("N", 5, 5, common_id="N")
    assert "rejected in a run that this journal lacks" in folder.refusals()
    folder.expect("N")
    assert folder.seller.send("--again") == {"A": "pending", "N": "pending"}


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI95")
def test_nor_because_the_users_home_is_lost_with_it(pair):  # noqa: F811
    folder = Folder(pair, False)
    freeze(folder.seller)
    folder.sell("A")
    folder.seller.send(status=3)
    freeze(folder.seller, False)
    folder.forget()
    if folder.seller.send() == {"A": "pending"}:
        raise KnownIssue("a file that was advised as rejected is live")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI98")
def test_an_old_journal_answers_what_it_refuses(pair):  # noqa: F811
    folder = Folder(pair, True)
    folder.sell("A")
    folder.seller.send()
    folder.archive("A")
    folder.forget()
    folder.sell("B", 11, link="A")
    assert folder.seller.send(status=3) == {"B": "refused"}
    if ("sese.024", "B") not in rejected(folder.seller):
        raise KnownIssue("the refusal is in the results, but not in --out")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="FI88")
def test_what_the_last_release_sent_days_ahead_is_found(old_release, tmp_path, monkeypatch):  # noqa: F811
    clock, source = tmp_path / "clock.so", ROOT / "tests/old-network/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", clock, source, "-ldl"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(clock))
    monkeypatch.setenv("CLOCK_SHIFT_S", str(-3 * 86_400))
    options = tmp_path / "net", "--validators", "1", "--accounts", "300", "--no-settler"
    with Devnet(*options) as network:
        past = Desk(network, None)
        past.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        seller, buyer = Office(past, 1, 1), Office(past, 2, 2)
        sell(seller, buyer, "A")
        buyer.instruct("P", "RECE", seller, 10, 90, day=NEXT_WEEK)
        with old_release():
            seller.send()
            assert buyer.send() == {"P": "matched"}
    monkeypatch.setenv("CLOCK_SHIFT_S", "0")
    for file in tmp_path.glob("net/**/CLOCK"):
        file.unlink()
    past.run("confirm --config validator-0/config.toml")
    with Devnet(*options):
        (seller.inbox / ".journal").unlink()
        sell(seller, buyer, "B", 11, link="A")
        if seller.send(status=3)["B"] == "pending":
            raise KnownIssue("a correction is live beside its matched original")
