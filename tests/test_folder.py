"""A folder signs only each trade's newest message, and refuses what is ambiguous."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

import readers
import tallyrun as t
from desk import ISSUER, Desk, in_seconds, open_desk
from devnet import ROOT, eventually
from folders import freeze, marks, match, offices, pending, rejected, sell, signed
from iso import APPLE, BAYER, NEXT_WEEK, TODAY

MEMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        for symbol in (APPLE, BAYER):
            desk.run(f"upkeep create-asset {symbol} --issuer {ISSUER}")
        yield desk


@pytest.fixture
def pair(desk):
    return offices(desk, next(MEMBERS), next(MEMBERS))


@pytest.fixture
def waive(desk, pair) -> str:
    """The command for the seller's side of its matched trade `A`."""
    seller, buyer = pair
    sell(*pair, "A")
    seller.send()
    [side] = desk.client.pending_sides(seller.member)
    return f"waive {match(side, buyer).hex()} --member {seller.member}"


def test_a_request_to_cancel_leaves_a_stop_in_place_and_is_answered_as_pending(desk, pair, waive):
    seller, buyer = pair
    desk.run(f"{waive} --stop")
    seller.cancel("A", "DELI")
    assert seller.send()["cancel-A"] == "pending"
    [(obligation, mark)] = marks(seller).items()
    assert mark == t.Mark.STOPPED
    with contextlib.closing(readers.Postgres()) as postgres:
        seller.database = postgres.create()
        assert "cancel A: pdg_cxl CONF" in seller.news()
        desk.run(f"waive {obligation.hex()} --member {buyer.member}")
        assert "cancel A: canc CANI" in seller.news()


def test_a_request_is_known_by_its_name_and_bytes_for_good(desk, pair, waive):
    seller, _ = pair
    seller.cancel("A", "DELI")
    seller.send()
    desk.run(f"{waive} --withdraw")
    (seller.inbox / "cancel-A.xml").unlink()
    seller.send()
    seller.cancel("A", "DELI")
    for options in "", "--again":
        assert seller.send(options)["cancel-A"] == "withdrawn"
        assert list(marks(seller).values()) == [t.Mark.NONE]
    assert rejected(seller) == set()
    seller.cancel("A", "DELI", file="second")
    assert seller.send()["second"] == "pending"
    assert list(marks(seller).values()) == [t.Mark.WAIVED]


def test_a_request_that_came_before_its_instruction_stays_refused_and_is_told_the_remedy(pair):
    seller, _ = pair
    seller.key = seller.desk.key(seller.member)
    seller.cancel("A", "DELI")
    seller.send(status=3)
    sell(*pair, "A")
    assert seller.send(status=3) == {"A": "pending", "cancel-A": "refused"}
    assert "a file of another name" in seller.desk.complaint(f"{seller.sending} --again", 3)
    assert len(list(seller.outbox.glob("*.sese.027.xml"))) == 2


def test_a_link_through_an_unreadable_correction_makes_no_second_trade(pair):
    seller, _ = pair
    sell(*pair, "A")
    seller.send()
    sell(*pair, "B", cash=900, link="A", isin=f"{APPLE[:-1]}6")
    seller.send(status=3)
    (seller.inbox / "B.xml").unlink()
    sell(*pair, "C", cash=900, link="B")
    assert seller.send(status=3) == {"A": "pending", "C": "refused"}


def test_a_refused_link_to_settle_after_another_is_no_correction_of_that(pair):
    seller, _ = pair
    sell(*pair, "A")
    sell(*pair, "B", 5, 5, link="A")
    file = seller.inbox / "B.xml"
    file.write_text(file.read_text().replace("<Lnkgs>", "<Lnkgs><PrcgPos><Cd>AFTE</Cd></PrcgPos>"))
    assert seller.send(status=3) == {"A": "pending", "B": "refused"}


def test_again_does_not_send_a_version_whose_earlier_one_was_sent_anew(pair):
    seller, _ = pair
    freeze(seller)
    for cash in (90, 91):
        sell(*pair, "A", cash=cash)
        seller.send(status=3)
    freeze(seller, False)
    sell(*pair, "B")
    for options in ("", "--again"):
        seller.send(options, 3)
        assert pending(seller) == ["B"]


def test_again_does_not_reject_a_txid_whose_mended_version_was_accepted(pair):
    seller, _ = pair
    freeze(seller)
    sell(*pair, "A")
    seller.send(status=3)
    freeze(seller, False)
    sell(*pair, "A", cash=91, file="mended")
    for options in ("", "--again"):
        assert seller.send(options, 3)["mended"] == "pending"
    assert rejected(seller) == set()


def test_a_correction_takes_the_pending_amount_beside_its_original(pair):
    seller, buyer = pair
    buyer.instruct("P", "RECE", seller, 10, 900, common_id="X", day=NEXT_WEEK)
    buyer.send()
    sell(*pair, "A", common_id="X")
    sell(*pair, "B", cash=901, common_id="X", link="A")
    assert seller.send("--tolerance USD=1", 3) == {"A": "refused", "B": "matched"}


def test_the_results_follow_a_request_that_waited(desk, pair, waive):
    seller, buyer = pair
    seller.cancel("A", "DELI")
    assert seller.send()["cancel-A"] == "pending"
    desk.run(f"{waive} --withdraw")
    assert seller.send("--status")["cancel-A"] == "withdrawn"
    desk.run(waive)
    desk.run(waive.replace(f"--member {seller.member}", f"--member {buyer.member}"))
    assert seller.send("--status") == {"A": "waived", "cancel-A": "done"}


@pytest.mark.parametrize("files", ["12", "21"])
@pytest.mark.parametrize("comes_late", [False, True])
def test_a_correction_is_sent_in_place_of_its_original_in_any_order(pair, files, comes_late):
    seller, _ = pair
    sell(*pair, "B", cash=900, link="A", file=files[1])
    if comes_late:
        assert "has read no instruction" in seller.desk.complaint(seller.sending, 3)
    sell(*pair, "A", file=files[0])
    for options in ("", "--again"):
        assert seller.send(options, 3)[files[0]] == "refused"
        assert pending(seller) == ([] if comes_late and not options else ["B"])
    (seller.inbox / f"{files[1]}.xml").unlink()
    assert seller.send("--again", 3) == {files[0]: "refused"}


def test_a_correction_of_a_live_trade_waits_until_a_request_has_cancelled_that(pair):
    seller, _ = pair
    sell(*pair, "A")
    seller.send()
    sell(*pair, "B", cash=900, link="A")
    seller.cancel("A", "RECE")
    assert seller.send(status=3) == {"A": "pending", "B": "refused", "cancel-A": "refused"}
    seller.cancel("A", "DELI")
    assert seller.send("--again") == {"A": "cancelled", "B": "pending", "cancel-A": "done"}


def test_two_instructions_that_only_their_names_could_rank_are_both_refused(desk, pair):
    seller, _ = pair
    sell(*pair, "B")
    for cash in (1, 2):
        sell(*pair, "A", cash=cash, file=f"A{cash}")
        sell(*pair, f"B{cash}", cash=cash, link="B")
        sell(*pair, f"C{cash}", cash=cash, common_id="C")
    assert "refused A1.xml: A2.xml has another" in desk.complaint(seller.sending, 3)
    assert pending(seller) == []
    for file in "A1", "B", "B1", "C1":
        (seller.inbox / f"{file}.xml").unlink()
    seller.send("--again")
    assert pending(seller) == ["A", "B2", "C2"]


def test_an_instruction_that_comes_with_its_cancellation_is_not_signed(pair):
    seller, _ = pair
    sell(*pair, "A")
    seller.cancel("A", "DELI")
    seller.send(status=3)
    assert signed(seller.inbox / ".journal") == []
    assert rejected(seller) == {("sese.024", "A"), ("sese.027", "A")}


def test_of_two_amendments_in_one_run_only_the_last_is_signed(pair):
    seller, _ = pair
    sell(*pair, "A", common_id="X")
    seller.send()
    sell(*pair, "B", cash=91, common_id="X", link="A")
    sell(*pair, "C", cash=92, common_id="X", link="B")
    assert seller.send(status=3) == {"A": "replaced", "B": "refused", "C": "pending"}


def test_an_amendment_that_comes_with_its_cancellation_ends_the_trade(pair):
    seller, _ = pair
    sell(*pair, "A", common_id="X")
    seller.send()
    sell(*pair, "B", cash=900, common_id="X", link="A")
    seller.cancel("B", "DELI")
    seller.send()
    assert pending(seller) == []


@pytest.mark.parametrize("terms", [{}, {"cash": 900}, {"cash": 900, "quantity": 100}])
def test_again_does_not_send_a_rejected_instruction_beside_what_may_be_its_correction(pair, terms):
    seller, _ = pair
    freeze(seller)
    sell(*pair, "A")
    for twin in ("X", "Y"):
        sell(*pair, twin, 7, 7, isin=BAYER)
    seller.send(status=3)
    sell(*pair, "B", **terms)
    seller.send(status=3)
    freeze(seller, False)
    for _ in range(2):
        assert seller.send("--again --uncorrected", 3)["A"] == "refused"
        assert pending(seller) == ["B", "X", "Y"]


def test_again_does_not_cancel_an_instruction_by_a_request_that_came_before_it(pair):
    seller, _ = pair
    seller.key = seller.desk.key(seller.member)
    sell(*pair, "A", quantity=0)
    seller.cancel("A", "DELI")
    seller.send(status=3)
    sell(*pair, "A")
    sell(*pair, "similar", cash=91)
    for options in ("", "--again"):
        assert seller.send(options, 3)["cancel-A"] == "refused"
        assert pending(seller) == ["A", "similar"]


def test_a_message_that_was_never_signed_is_not_sent_once_its_file_has_gone(desk, pair):
    seller, _ = pair
    sell(*pair, "wrong")
    sell(*pair, "kept", 1, 1)
    reader = desk.key(seller.member).replace("--key", "--reader")
    desk.run(f"{seller.sending} {reader} --key missing.key", [1])
    (seller.inbox / "wrong.xml").unlink()
    sell(*pair, "right", cash=900)
    assert seller.send() == {"kept": "pending", "right": "pending"}
    assert pending(seller) == ["kept", "right"]


def test_a_request_whose_details_are_of_another_trade_cancels_nothing(pair):
    seller, buyer = pair
    details = (
        f"<TxDtls><FinInstrmId><ISIN>{APPLE}</ISIN></FinInstrmId>"
        f"<TradDt><Dt><Dt>{TODAY}</Dt></Dt></TradDt>"
        f"<SttlmDt><Dt><Dt>{NEXT_WEEK}</Dt></Dt></SttlmDt>"
        "<SttlmQty><Qty><Unit>10</Unit></Qty></SttlmQty>"
        '<SttlmAmt><Amt Ccy="USD">90.00</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt>'
        f"<RcvgSttlmPties><Pty1><Id><NmAndAdr><Nm>member-{buyer.member}</Nm></NmAndAdr></Id>"
        "</Pty1></RcvgSttlmPties></TxDtls></SctiesTxCxlReq>"
    )
    sell(*pair, "A")
    seller.cancel("A", "DELI")
    file = seller.inbox / "cancel-A.xml"
    request = file.read_text().replace("</SctiesTxCxlReq>", details)
    for right, wrong in [
        (APPLE, BAYER),
        (">10<", ">5<"),
        ("90.00", "90.01"),
        ("USD", "EUR"),
        (TODAY, NEXT_WEEK),
        (NEXT_WEEK, TODAY),
        (f"member-{buyer.member}", "member-0"),
    ]:
        file.write_text(request.replace(right, wrong))
        assert seller.send(status=3) == {"A": "pending", "cancel-A": "refused"}, wrong
    file.write_text(request)
    assert seller.send() == {"A": "cancelled", "cancel-A": "done"}


def test_an_instruction_for_another_members_account_is_answered_once(desk, pair):
    seller, _ = pair
    seller.key, seller.account = desk.key(seller.member), 0
    sell(*pair, "A")
    for _ in range(2):
        assert seller.send(f"--party {seller.member}", 3) == {"A": "unauthorized"}
    assert rejected(seller) == {("sese.024", "A")}
    assert len(list(seller.outbox.glob("*.xml"))) == 1


def test_a_late_repeat_of_a_matched_instruction_is_not_advised_as_rejected(desk, pair):
    seller, buyer = pair
    end = in_seconds(10)
    sale = (
        f"instruct deliver 1 {APPLE} --trade T@{end} --valid-until {end} --settle-on {NEXT_WEEK}"
        f" --account {seller.account} --counterparty {buyer.member} --reference A"
    )
    desk.run(sale)
    match(*desk.client.pending_sides(seller.member), buyer)
    with contextlib.closing(readers.Postgres()) as postgres:
        seller.database = postgres.create()
        eventually(lambda: desk.client.account(0).proof.checkpoint.time > end)
        assert desk.outcome(sale) == "validity_ended"
        assert seller.news() == ["A: mtchd, pdg FUTU"]


def test_members_who_cancel_different_ones_of_identical_trades_are_told_so(desk, pair):
    seller, buyer = pair
    for number in "12":
        sell(*pair, f"S{number}")
        buyer.instruct(f"B{number}", "RECE", seller, 10, 90, day=NEXT_WEEK)
    seller.send()
    buyer.send()
    seller.cancel("S2", "DELI")
    buyer.cancel("B1", "RECE")
    assert "identical" not in desk.complaint(seller.sending, 0)
    assert 'identical trade "B2"' in desk.complaint(buyer.sending, 3)
    assert rejected(buyer) == {("sese.027", "B1")}
    buyer.cancel("B2", "RECE", file="cancel-B1")
    assert buyer.send() == {"B1": "matched", "B2": "waived", "cancel-B1": "done"}
    assert list(marks(buyer).values()) == [t.Mark.NONE]


def test_results_are_renewed_only_once_after_an_epoch_has_ended(desk, pair):
    seller, _ = pair
    for reference in "ABC":
        sell(*pair, reference)
        seller.send()
    desk.run(
        f"govern set-parameters --max-skew-ms 750 --max-block-work {8 << 20}"
        f" --max-lane-work {16 << 20} --max-uncertified-work {64 << 20}"
    )
    desk.run("epoch --wait-for 1")
    for _ in range(2):
        assert seller.send() == dict.fromkeys("ABC", "pending")
        events = map(json.loads, (seller.inbox / ".journal").read_text().splitlines())
        assert [place for it in events for place, _ in it.get("renewed", [])] == [0, 1, 2, 3]


@pytest.fixture
def hasty_pair(hasty_network):
    with t.BlockingClient(t.Client(hasty_network.genesis, hasty_network.urls)) as client:
        desk = Desk(hasty_network, client)
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        yield offices(desk, 1, 2)


@contextlib.contextmanager
def paused(pid: int):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def has_sigint(pid: int, field: str) -> bool:
    mask = Path(f"/proc/{pid}/status").read_text().split(f"{field}:")[1].split()[0]
    return bool(int(mask, 16) >> (signal.SIGINT - 1) & 1)


def is_asleep(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return all(
            "State:\tS" in it.read_text() for it in Path(f"/proc/{pid}").glob("task/*/status")
        )
    return False


def test_nothing_is_signed_after_ctrl_c(hasty_pair):
    seller, _ = hasty_pair
    sell(*hasty_pair, "A")
    for _ in range(20):
        with paused(seller.desk.network.pids[0]):
            run = seller.desk.start(seller.sending, stdout=subprocess.DEVNULL)
            eventually(lambda pid=run.pid: has_sigint(pid, "SigCgt") and is_asleep(pid))
            run.send_signal(signal.SIGINT)
            eventually(lambda run=run: run.poll() is not None or is_asleep(run.pid))
        assert (run.wait(), signed(seller.inbox / ".journal")) == (6, [])


def test_a_run_whose_turns_expire_calls_its_files_unsent_and_the_next_sends_them(
    hasty_pair, tmp_path, monkeypatch
):
    seller, _ = hasty_pair
    sell(*hasty_pair, "first")
    seller.send()
    for number in range(4_000):
        sell(*hasty_pair, f"S{number}")
    clock, source = tmp_path / "clock.so", ROOT / "tests/old-network/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", clock, source, "-ldl"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(clock))
    monkeypatch.setenv("CLOCK_SHIFT_S", "-10")
    assert "an envelope expired" in seller.desk.run(seller.sending, [6])
    monkeypatch.setenv("CLOCK_SHIFT_S", "0")
    assert (set(seller.send("--status", 6).values()), pending(seller)) == (
        {"pending", "unsent"},
        ["first"],
    )
    assert set(seller.send().values()) == {"pending"}
    assert len(pending(seller)) == 4_001
