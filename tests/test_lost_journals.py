"""A folder whose journal is lost, or is an old copy, signs nothing for a trade that is in doubt."""

import pytest

import tallyrun as t
from devnet import eventually
from folders import freeze, marks, match, pending, sell
from test_folder_corrections import Sale, desk, pair  # noqa: F401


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

    def forget(self):
        self.journal.write_bytes(self.copy)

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
