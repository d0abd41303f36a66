"""No correction becomes a second trade, and no rejection is of something that the ledger has."""

import itertools

import pytest

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import eventually
from folders import freeze, match, offices, pending, rejected, sell
from iso import APPLE, BAYER, TODAY


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        for symbol in APPLE, BAYER:
            desk.run(f"upkeep create-asset {symbol} --issuer {ISSUER}")
        # Other modules use these fixtures too, each with a network of its own.
        desk.unused_members = itertools.count(1)
        yield desk


@pytest.fixture
def pair(desk):
    return offices(desk, next(desk.unused_members), next(desk.unused_members))


class Sale:
    """The trade `A`, of 10 shares, is matched, funded and due."""

    def __init__(self, seller, buyer):
        self.seller, self.buyer, self.desk = seller, buyer, seller.desk
        sell(seller, buyer, "A", day=TODAY)
        seller.send()
        [side] = eventually(lambda: self.desk.client.pending_sides(seller.member))
        self.id = match(side, buyer).hex()
        self.desk.run(f"upkeep issue 10 {APPLE} --to {seller.account}")
        self.desk.fund({(buyer.account, t.CASH): 90_00})
        eventually(lambda: self.desk.owed(seller.member, due=True))

    def do(self, step):
        if step == "ask":
            self.seller.cancel("A", "DELI")
        own = f"waive {self.id} --member {self.seller.member}"
        commands = {
            "ask": self.seller.sending,
            "stop": f"{own} --stop",
            "withdraw": f"{own} --withdraw",
            "grant": f"waive {self.id} --member {self.buyer.member}",
            "part": f"settle {self.id}:9",
            "settle": f"settle {self.id}",
        }
        self.desk.run(commands[step], [0, 3] if step == "ask" else [0])


@pytest.mark.parametrize(
    ("story", "refusal"),
    [
        ("ask grant", None),
        ("grant ask", None),
        ("stop ask grant", None),
        ("stop grant", None),
        ("settle", "has settled, wholly or in part"),
        ("ask", "can settle until the counterparty"),
        ("ask withdraw", "cancel that"),
        ("ask settle", "has settled, wholly or in part"),
        ("ask part grant", "has settled, wholly or in part"),
        ("part grant ask", "has settled, wholly or in part"),
        ("part stop ask grant", "has settled, wholly or in part"),
    ],
)
def test_a_matched_trade_is_corrected_only_once_all_of_it_is_cancelled(pair, story, refusal):
    seller, sale = pair[0], Sale(*pair)
    for step in story.split():
        sale.do(step)
    sell(*pair, "B", cash=89, link="A")
    for options in "", "--again":
        notes = sale.desk.complaint(f"{seller.sending} {options}", 3 if refusal else 0)
        assert (refusal or "") in notes
        assert pending(seller) == ([] if refusal else ["B"])


def test_after_a_withdrawn_stop_a_request_goes(pair):
    seller, sale = pair[0], Sale(*pair)
    sale.do("stop")
    sale.do("withdraw")
    seller.cancel("A", "DELI")
    assert seller.send()["cancel-A"] == "pending"


def test_a_correction_that_came_with_its_request_goes_once_that_is_granted(pair):
    seller, sale = pair[0], Sale(*pair)
    sell(*pair, "B", cash=89, link="A")
    sale.do("ask")
    assert (pending(seller), rejected(seller)) == ([], {("sese.024", "B")})
    sale.do("grant")
    assert seller.send("--again") == {"A": "waived", "B": "pending", "cancel-A": "done"}


SUPPLEMENT = "<SplmtryData><Envlp>{}</Envlp></SplmtryData></SctiesSttlmTxInstr>".format
DESK = '<Desk xmlns="urn:example:desk">7</Desk>'


@pytest.mark.parametrize(
    ("old", "new", "result", "is_advised"),
    [
        ("</SctiesSttlmTxInstr>", SUPPLEMENT(DESK), "pending", False),
        ("</SctiesSttlmTxInstr>", SUPPLEMENT(DESK.replace("Desk", "Document")), "pending", False),
        ("</SttlmParams>", "<RtrLeg>true</RtrLeg></SttlmParams>", "refused", True),
        ("</SttlmParams>", f"{DESK}</SttlmParams>", "refused", True),
        ("</FinInstrmId>", "<Desc>Äpfel</Desc></FinInstrmId>", "refused", True),
        ("</FinInstrmId>", "<Desc>A & B</Desc></FinInstrmId>", "refused", True),
        ("</Document>", "", "refused", False),
        ("<TxId>NEW", "<TxId>" + "N" * 36, "refused", False),
    ],
)
def test_a_correction_holds_its_original_back_whatever_else_it_has(
    pair, old, new, result, is_advised
):
    seller, _ = pair
    sell(*pair, "OLD", 2_000)
    sell(*pair, "NEW", 200, link="OLD")
    file = seller.inbox / "NEW.xml"
    file.write_text(file.read_text().replace(old, new), encoding="latin-1")
    assert seller.send(status=3) == {"NEW": result, "OLD": "refused"}
    assert (("sese.024", "NEW") in rejected(seller)) == is_advised
    sell(*pair, "NEW", 200, link="OLD")
    assert seller.send(status=3) == {"NEW": "pending", "OLD": "refused"}


def test_a_link_to_a_file_whose_txid_cannot_be_read_makes_no_second_trade(pair):
    seller, _ = pair
    sell(*pair, "A")
    seller.send()
    sell(*pair, "B", cash=900, link="A")
    broken = seller.inbox / "B.xml"
    broken.write_text(broken.read_text().replace("<TxId>B", "<TxId>B</Id>"))
    sell(*pair, "C", cash=900, link="B")
    assert 'has read no instruction "B"' in seller.desk.complaint(seller.sending, 3)
    broken.unlink()
    sell(*pair, "D", cash=900, link="C")
    assert seller.send("--again", 3) == {"A": "pending", "C": "refused", "D": "refused"}
    sell(*pair, "D", cash=900, link="A")
    seller.cancel("A", "DELI")
    seller.send(status=3)
    assert pending(seller) == ["D"]


def test_a_link_through_a_refused_link_with_a_position_makes_no_second_trade(pair):
    seller, _ = pair
    sell(*pair, "A")
    sell(*pair, "B", cash=89, link="A")
    file = seller.inbox / "B.xml"
    file.write_text(file.read_text().replace("<Lnkgs>", "<Lnkgs><PrcgPos><Cd>AFTE</Cd></PrcgPos>"))
    seller.send(status=3)
    file.unlink()
    sell(*pair, "C", cash=89, link="B")
    assert "a link with a position" in seller.desk.complaint(seller.sending, 3)
    assert pending(seller) == ["A"]


@pytest.mark.parametrize("common_ids", [("", ""), ("X", "Y")], ids=["unnamed", "named"])
@pytest.mark.parametrize("has_request", [False, True])
def test_a_side_that_was_cancelled_by_hand_can_be_corrected(desk, pair, has_request, common_ids):
    seller, buyer = pair
    sell(*pair, "A", common_id=common_ids[0])
    seller.send()
    [side] = eventually(lambda: desk.client.pending_sides(seller.member))
    members = f"--member {seller.member} --counterparty {buyer.member}"
    desk.run(f"cancel {members} {side.instruction.trade}")
    if has_request:
        seller.cancel("A", "DELI")
    sell(*pair, "B", 11, link="A", common_id=common_ids[1])
    assert seller.send(status=3 * has_request)["B"] == "pending"
    eventually(lambda: pending(seller) == ["B"])


def test_again_takes_any_later_instruction_for_a_correction_until_it_is_told_otherwise(pair):
    seller, _ = pair
    freeze(seller)
    sell(*pair, "A")
    sell(*pair, "named", 3, 3, common_id="ONE")
    seller.send(status=3)
    freeze(seller, False)
    sell(*pair, "B", 7, 7, isin=BAYER, day=TODAY, common_id="OTHER")
    seller.send(status=3)
    assert "such as B.xml" in seller.desk.complaint(f"{seller.sending} --again", 3)
    assert pending(seller) == ["B", "named"]
    seller.send("--again --uncorrected")
    assert pending(seller) == ["A", "B", "named"]


def test_again_does_not_reject_a_request_whose_mended_version_was_accepted(pair):
    seller, sale = pair[0], Sale(*pair)
    seller.cancel("A", "RECE", file="wrong")
    seller.send(status=3)
    sale.do("ask")
    assert seller.send("--again", 3)["cancel-A"] == "pending"
    assert len(list(seller.outbox.glob("*.xml"))) == 1


def test_a_stopped_trade_that_the_counterparty_has_ended_can_be_corrected(pair):
    seller, sale = pair[0], Sale(*pair)
    sale.do("stop")
    sale.do("grant")
    sell(*pair, "B", cash=89, link="A")
    sale.do("ask")
    assert pending(seller) == ["B"]


def test_identical_trades_on_two_accounts_are_not_cancelled_crosswise(pair):
    seller, buyer = pair
    sell(*pair, "first")
    [seller.account] = seller.desk.empty_accounts(seller.member)
    sell(*pair, "second")
    seller.send()
    eventually(lambda: len(pending(seller)) == 2)
    ids = {it.reference: match(it, buyer) for it in seller.desk.client.pending_sides(seller.member)}
    seller.desk.run(f"waive {ids['second'].hex()} --member {buyer.member}")
    seller.cancel("first", "DELI")
    assert 'the identical trade "second"' in seller.desk.complaint(seller.sending, 3)
