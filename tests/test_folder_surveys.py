"""A sign that a journal without turns is not whole stops its folder, or fences it when it joins."""

import contextlib
import io
import itertools
import json
import re
import shutil
import subprocess
import urllib.error

import pytest

import desk as desks
import tallyrun as t
from desk import ISSUER, Desk, open_desk
from devnet import ROOT, Devnet
from folders import (
    Folder,
    marks,
    move_the_trade_date,
    offices,
    raise_the_protocol,
    rejected,
    sell,
    signed,
)
from iso import APPLE, NEXT_WEEK, TODAY, Office
from readers import Postgres
from test_clearing_settler import edit_the_addresses, relay_before
from test_folder_corrections import Sale

VOUCH = "--again --uncorrected"


@contextlib.contextmanager
def release(version):
    """Within it, commands are those of that release, if one is given."""
    with pytest.MonkeyPatch.context() as patch:
        if version:
            script = ROOT / "tests/old-network/build-old-release"
            folder = subprocess.check_output([script, version], text=True).strip()
            if not folder:
                pytest.skip(f"git does not have release {version}")
            patch.setattr(desks, "TALLYRUN", f"{folder}/tallyrun")
        yield


@contextlib.contextmanager
def without_turns(path, *options):
    with open_desk(path, "--no-settler", "--protocol", "2", *options) as desk:
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        members = itertools.count(1)
        desk.folder = lambda *more: Folder(offices(desk, next(members), next(members)), *more)
        yield desk


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with without_turns(tmp_path_factory.mktemp("network")) as desk:
        yield desk


@pytest.fixture(params=["lost", "old"])
def folder(request, desk):
    return desk.folder(request.param == "old")


@contextlib.contextmanager
def relays(desk, alter, validators=range(4)):
    def restore(listed):
        for validator, url in zip(listed, desk.network.urls, strict=True):
            validator["api"] = url

    with contextlib.ExitStack() as stack:
        stack.callback(edit_the_addresses, desk, restore)
        for validator in validators:
            stack.enter_context(relay_before(desk, validator, alter))
        yield


def pruning(desk, is_pruned=lambda _: True, validators=range(4)):
    """`is_pruned` takes the number of each notice that a command asks for."""

    def alter(path, truth):
        asked = re.search(r"/notices\?from=(\d+)", path)
        if asked and is_pruned(int(asked[1])):
            problem = json.dumps({"code": "pruned", "message": "pruned"}).encode()
            raise urllib.error.HTTPError(path, 410, "", None, io.BytesIO(problem))
        return truth

    return relays(desk, alter, validators)


def test_a_side_that_the_journal_lacks_stops_the_run_and_its_trade_stays_held_back(folder):
    seller = folder.seller
    folder.sell("A")
    seller.send()
    folder.forget()
    folder.sell("B", 11, link="A")
    folder.sell("twin")
    seller.cancel("A", "DELI")
    for options in "", "--again":
        folder.stops('such as "A"', options)
    held = dict.fromkeys(["A", "B", "cancel-A"], "held_back")
    assert seller.send(VOUCH, 3) == {**held, "twin": "pending"}
    folder.sell("later", 5)
    assert seller.send(status=3) == {**held, "twin": "pending", "later": "pending"}
    folder.expect("A", "later", "twin")
    assert rejected(seller) == set()


def test_so_does_a_live_txid_with_another_trade_date(folder):
    folder.sell("A")
    move_the_trade_date(folder.seller, "A", -1)
    folder.seller.send()
    folder.forget()
    folder.sell("A")
    folder.stops('such as "A"')
    assert folder.seller.send(VOUCH) == {"A": "pending"}


def test_so_does_a_rejection_that_only_the_users_home_has(folder):
    folder.reject("A")
    folder.forget(keeps_the_note=True)
    folder.stops("A.xml was rejected")
    assert folder.seller.send(VOUCH) == {"A": "pending"}


@pytest.mark.parametrize("before", ["", "ask withdraw", "stop", "ask"])
def test_so_does_a_request_that_may_have_been_withdrawn(desk, before):
    folder = desk.folder()
    sale = Sale(*folder.pair)
    for step in before.split():
        sale.do(step)
    folder.back_up()
    folder.seller.cancel("A", "DELI", file="request")
    folder.seller.send()
    sale.do("withdraw")
    # A request that finds the mark of another leaves no notice.
    folder.forget(keeps_the_note=before == "ask")
    folder.stops("request.xml may be a request")
    assert list(marks(folder.seller).values()) == [t.Mark.NONE]
    assert folder.seller.send(VOUCH)["request"] == "pending"


@pytest.mark.parametrize("next_file", [{"link": "A"}, {}])
def test_so_does_a_correction_or_a_twin_of_what_may_have_settled_unseen(desk, next_file):
    folder = desk.folder()
    Sale(*folder.pair).do("settle")
    folder.forget()
    folder.sell("0", day=TODAY, **next_file)
    with pruning(desk):
        folder.stops("have pruned the notices")


def test_a_survey_that_pruning_overtakes_goes_on_and_misses_no_open_trade(desk):
    folder, asked = desk.folder(), []

    def is_pruned_once_found(number):
        asked.append(number)
        return number == 0 and asked.count(0) > 1

    folder.sell("A")
    folder.send_and_match("A")
    folder.forget()
    with pruning(desk, is_pruned_once_found):
        folder.stops('such as "A"')
    assert asked.count(0) > 1


def test_one_validator_cannot_hide_a_match(desk):
    folder = desk.folder()
    Sale(*folder.pair)
    folder.forget()
    with relays(desk, lambda _, truth: re.sub(rb'"notices":\d+', b'"notices":0', truth), [0]):
        folder.stops('such as "A"', "--validator 0")


def test_nothing_stops_a_new_folder_that_reuses_the_txid_of_an_earlier_days_settled_trade(desk):
    folder = desk.folder()
    folder.sell("A", day=TODAY)
    move_the_trade_date(folder.seller, "A", -1)
    folder.settle(folder.send_and_match("A"))
    folder.forget()
    folder.sell("A", 7, 70)
    assert folder.seller.send() == {"A": "pending"}


def test_a_hold_is_refused_without_protocol_3(desk):
    folder = desk.folder()
    Sale(*folder.pair)
    folder.seller.hold("A", "hold")
    changes = {"<SctiesTxTp>": "<HldInd><Ind>true</Ind></HldInd><SctiesTxTp>"}
    folder.seller.instruct("B", "DELI", folder.buyer, 1, 1, changes=changes)
    assert folder.refusals().count("protocol 3") == 2
    assert rejected(folder.seller) == {("sese.024", "B"), ("sese.031", "A")}


@pytest.mark.parametrize("version", ["0.4.0", "0.4.1", None])
def test_a_journal_joins_with_all_that_it_has_decided(tmp_path, version):
    with without_turns(tmp_path, "--validators", "1") as desk:
        whole, old, lost, unseen = (desk.folder() for _ in range(4))
        with release(version):
            sale = Sale(*whole.pair)
            sale.do("ask")
            sale.do("withdraw")
            whole.reject("rejected", cash=1)
            whole.sell("refused", isin="GB00B03MLX29")
            whole.sell("twin", 7, 7)
            results = whole.seller.send(status=3)
            old.sell("early", 1, 1)
            old.seller.send()
            old.back_up()
            for folder in old, lost:
                folder.sell("A")
                folder.seller.send()
            unseen.sell("A", day=TODAY)
            move_the_trade_date(unseen.seller, "A", -3)
            unseen.settle(unseen.send_and_match("A"))
        raise_the_protocol(desk)

        seller = whole.seller
        before = signed(whole.journal), set(seller.outbox.glob("*.xml"))
        for _ in range(2):
            assert seller.send(status=3) == {**results, "cancel-A": "withdrawn"}
            assert (signed(whole.journal), set(seller.outbox.glob("*.xml"))) == before
        if version:
            with release(version):
                assert "damaged" in desk.complaint(seller.sending, 6)
        whole.forget()
        whole.recover()
        whole.sell("second twin", 7, 7)
        whole.sell("B", 11, link="A")
        news = {"cancel-A": "withdrawn", "second twin": "pending", "B": "refused"}
        assert seller.send(status=3) == {**results, **news}
        assert len(set(seller.outbox.glob("*.xml")) - before[1]) == 1

        for folder in old, lost:
            folder.forget()
            folder.sell("B", 11, link="A")
            folder.sell("twin")
            for options, twin in ("", "held_back"), (VOUCH, "pending"):
                results = folder.seller.send(options, 3)
                assert results == {**results, "A": "held_back", "B": "held_back", "twin": twin}
            assert rejected(folder.seller) == set()

        unseen.forget()
        with contextlib.closing(Postgres()) as postgres:
            url = postgres.create()
            desk.run(f"export --once --member {unseen.seller.member} --postgres {url}")
            # Without the export, nothing but a notice would show this trade.
            shutil.move(unseen.seller.inbox / "A.xml", tmp_path)
            unseen.sell("N", 5)
            with pruning(desk, validators=[0]):
                assert unseen.seller.send(f"--postgres {url}") == {"N": "pending"}
        shutil.move(tmp_path / "A.xml", unseen.seller.inbox)
        assert unseen.seller.send(status=3) == {"A": "held_back", "N": "pending"}


def test_what_was_sent_days_ahead_is_found_when_a_folder_joins(tmp_path, monkeypatch):
    clock, source = tmp_path / "clock.so", ROOT / "tests/old-network/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", clock, source, "-ldl"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(clock))
    monkeypatch.setenv("CLOCK_SHIFT_S", str(-3 * 86_400))
    options = tmp_path / "net", "--validators", "1", "--accounts", "300", "--no-settler"
    with Devnet(*options, "--protocol", "2") as network:
        past = Desk(network, None)
        past.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        seller, buyer = Office(past, 1, 1), Office(past, 2, 2)
        sell(seller, buyer, "A")
        buyer.instruct("P", "RECE", seller, 10, 90, day=NEXT_WEEK)
        with release("0.4.0"):
            seller.send()
            assert buyer.send() == {"P": "matched"}
    monkeypatch.setenv("CLOCK_SHIFT_S", "0")
    for file in tmp_path.glob("net/**/CLOCK"):
        file.unlink()
    past.run("confirm --config validator-0/config.toml")
    with Devnet(*options):
        raise_the_protocol(past)
        (seller.inbox / ".journal").unlink()
        sell(seller, buyer, "B", 11, link="A")
        for retry in "", VOUCH:
            assert seller.send(retry, 3) == dict.fromkeys("AB", "held_back")
