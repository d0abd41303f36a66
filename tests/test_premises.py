"""What a `settle` or a `waive` signs rests neither on a row's word nor on one validator's."""

import contextlib
import functools
import itertools
import json
import os
import signal
import socket
import socketserver
import subprocess
import threading
import time

import pytest

import tallyrun as t
from desk import BANK, ISSUER, in_seconds, open_desk
from devnet import eventually
from folders import freeze, marks, offices, sell
from iso import APPLE, NEXT_WEEK
from overtaking import overtaken
from test_file_turns import begin

MEMBERS = itertools.count(1)
HEADER = "kind,from,to,member,obligation,asset,quantity,cash,currency,linked"
under_protocol_2 = pytest.mark.parametrize("desk", ["2"], indirect=True)
"""From 3 on the ledger makes the command line's checks of marks unnecessary."""


@pytest.fixture(scope="module")
def desk(request, tmp_path_factory):
    version = ["--protocol", request.param] if hasattr(request, "param") else []
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler", *version) as desk:
        desk.assets = {}
        for symbol, decimals in [(APPLE, 0), ("FUND", 2)]:
            words = f"upkeep create-asset {symbol} --issuer {ISSUER} --decimals {decimals}"
            [desk.assets[symbol]] = desk.json(words)["created"]
        desk.run(f"upkeep issue 1000000 {APPLE} --to {BANK}")
        yield desk


class Sale:
    """500 shares for 1,000.00 USD, which are funded and due."""

    def __init__(self, desk):
        self.desk = desk
        self.seller, self.buyer = seller, buyer = offices(desk, next(MEMBERS), next(MEMBERS))
        desk.fund({(seller.account, desk.assets[APPLE]): 500, (buyer.account, t.CASH): 1_000_00})
        terms = f"500 {APPLE} --cash 1000 --trade T@{desk.date} --settle-on {in_seconds(0)}"
        for side, own, other in [("deliver", seller, buyer), ("receive", buyer, seller)]:
            sides = f"--account {own.account} --counterparty {other.member}"
            desk.run(f"instruct {side} {terms} {sides}")
        [self.owed] = eventually(lambda: desk.owed(seller.member, due=True))
        self.id = self.owed.id.hex()
        self.waive = f"waive {self.id} --member {seller.member}"

    def submitting(self, *rows):
        (self.desk.network.folder / f"{self.id}.csv").write_text("\n".join([HEADER, *rows, ""]))
        return f"submit {self.id}.csv"

    def waiver(self, office, linked=""):
        return f"waive,,,{office.member},{self.id},{APPLE},500,1000.00,,{linked}"

    def shares(self, account):
        return self.desk.holdings(account).get(self.desk.assets[APPLE], 0)

    @property
    def mark(self):
        return marks(self.seller).get(self.owed.id)


@pytest.fixture
def sale(desk):
    return Sale(desk)


def varints(*numbers):
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


@contextlib.contextmanager
def lying_home(desk, truth, lie):
    """Yields the option for a network whose first validator changes these bytes in its answers."""
    folder = desk.network.folder
    port = int(desk.network.urls[0].rpartition(":")[2])

    def copy(source, target, lies):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                target.sendall(data.replace(truth, lie) if lies else data)
            target.shutdown(socket.SHUT_RDWR)

    def serve(client, *_):
        with socket.create_connection(("127.0.0.1", port)) as validator:
            threading.Thread(target=copy, args=(client, validator, False), daemon=True).start()
            copy(validator, client, True)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), serve) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        network = json.loads((folder / "network.json").read_text())
        network["validators"][0]["api"] = f"http://127.0.0.1:{server.server_address[1]}"
        (folder / "lying.json").write_text(json.dumps(network))
        try:
            yield "--network lying.json"
        finally:
            server.shutdown()


def test_one_liar_cannot_scale_a_part(desk, sale):
    truth, lie = (varints(asset, t.CASH, sale.owed.settle_at) for asset in desk.assets.values())
    with lying_home(desk, truth, lie) as network:
        eventually(lambda: "FUND" in desk.run(f"obligations {sale.seller.member} {network}"))
        desk.run(f"settle {sale.id}:5 {network}")
    assert sale.shares(sale.buyer.account) == 5


@under_protocol_2
def test_a_waiver_lifts_no_stop_even_if_one_liar_hides_it(desk, sale):
    desk.run(f"{sale.waive} --stop")
    low = sale.owed.low
    truth, lie = (sale.owed.id + varints(low.account, low.member, mark) for mark in (2, 0))
    with lying_home(desk, truth, lie) as network:
        eventually(lambda: "stopped" not in desk.run(f"obligations {low.member} {network}"))
        for command in (sale.waive, sale.submitting(sale.waiver(sale.seller))):
            assert "has stopped" in desk.complaint(f"{command} {network}")
    assert sale.mark == t.Mark.STOPPED


def test_a_waiver_over_a_stop_needs_no_check_and_lets_nothing_settle(desk, sale):
    desk.run(f"{sale.waive} --stop")
    desk.run(sale.waive)
    assert desk.run(f"settle {sale.id}", [3]).startswith("withheld")


def test_a_waiver_that_a_stop_overtakes_lets_nothing_settle(desk, sale):
    stop = t.Waive(sale.seller.member, sale.owed.id, t.Stopped())
    send_once = functools.cache(lambda: desk.send([stop], stop.member)[0].height)
    with overtaken(desk, "/v1/envelopes", send_once) as network:
        desk.run(f"{sale.waive} {network}", [0, 1, 3])
    assert send_once.cache_info().misses == 1
    listed = desk.run(f"obligations {stop.member}")
    assert f"waived by member {stop.member}" in listed
    assert f"withheld by member {stop.member}" in listed
    assert desk.run(f"settle {sale.owed.id.hex()}", [3]).startswith("withheld")


def test_one_liar_cannot_move_an_amount_within_the_tolerance(desk):
    seller, buyer = offices(desk, next(MEMBERS), next(MEMBERS))
    sell(seller, buyer, "A", 77, 12_345, common_id="X")
    seller.send()
    buyer.instruct("A", "RECE", seller, 77, 12_345, common_id="X", day=NEXT_WEEK)
    with lying_home(desk, varints(77, 12_345_00), varints(77, 12_345_05)) as network:
        eventually(lambda: "12345.05" in desk.run(f"instructions {buyer.member} {network}"))
        assert buyer.send(f"--tolerance USD=0.05 {network}") == {"A": "matched"}


@under_protocol_2
def test_a_failed_or_unsent_waiver_is_not_sent_over_a_later_stop(desk):
    for has_failed, status, options in [(True, 3, "--again"), (False, 6, "")]:
        sale = Sale(desk)
        command = sale.submitting(sale.waiver(sale.seller))
        if has_failed:
            desk.run(f"{command} {desk.key(0)}", [3])
        else:
            begin(desk, desk.network.folder / command.split()[1])
        desk.run(f"{sale.waive} --stop")
        desk.run(f"{command} {options}", [status])
        assert sale.mark == t.Mark.STOPPED


@under_protocol_2
def test_a_file_lifts_no_stop_of_its_own(desk, sale):
    rows = [f"waive,,,{sale.seller.member},{sale.id},,,,,,stopped", f"{sale.waiver(sale.seller)},"]
    (desk.network.folder / "both.csv").write_text("\n".join([f"{HEADER},mark", *rows, ""]))
    assert "row 1 stops this obligation" in desk.complaint("submit both.csv")
    assert sale.mark == t.Mark.NONE


def test_a_part_keeps_its_decimals_when_the_list_of_assets_is_late(desk):
    seller, buyer = offices(desk, next(MEMBERS), next(MEMBERS))
    desk.run(f"upkeep issue 100 FUND --to {seller.account}")
    desk.fund({(buyer.account, t.CASH): 1_000_00})
    terms = f"100 FUND --cash 1000 --trade T@{desk.date} --settle-on {in_seconds(0)}"
    for side, own, other in [("deliver", seller, buyer), ("receive", buyer, seller)]:
        desk.run(f"instruct {side} {terms} --account {own.account} --counterparty {other.member}")
    [owed] = eventually(lambda: desk.owed(seller.member, due=True))
    with contextlib.ExitStack() as pause:
        for pid in desk.network.pids:
            os.kill(pid, signal.SIGSTOP)
            pause.callback(os.kill, pid, signal.SIGCONT)
        run = desk.start(f"settle {owed.id.hex()}:50", stdout=subprocess.DEVNULL)
        time.sleep(4)
    assert run.wait() == 0
    assert desk.holdings(buyer.account)[desk.assets["FUND"]] == 50_00


@under_protocol_2
def test_a_draft_lifts_no_stop(desk, sale):
    public = t.SecretKey.development(sale.seller.member).public.hex()
    draft = desk.json(f"{sale.waive} {desk.key(0)} --cosigner {public} --draft waiver.json")
    desk.run(f"{sale.waive} --stop")
    signing = f"sign waiver.json --id {draft['id']} {desk.key(sale.seller.member)}"
    assert "has stopped" in desk.complaint(signing)
    assert sale.mark == t.Mark.STOPPED


@pytest.mark.parametrize("desk", ["2", "3"], indirect=True)
def test_a_close_out_may_end_a_stopped_trade(desk, sale):
    desk.run(f"{sale.waive} --stop")
    desk.run(sale.submitting(sale.waiver(sale.seller, "true"), sale.waiver(sale.buyer)))
    assert sale.mark is None


def test_a_rows_assets_must_be_those_of_its_obligation(desk, sale):
    waiver = sale.waiver(sale.seller)
    for row, problem in [
        (f"settle,,,,{sale.id},USD,1.00,,,", f"in {APPLE}, not in USD"),
        (f"settle,,,,{'0' * 64},{APPLE},100,,,", "there is no obligation"),
        (waiver.replace(f"{APPLE},500", "FUND,5.00"), f"in {APPLE}, not in FUND"),
        (waiver.replace("1000.00,", "1000.00,FUND"), "in USD, not in FUND"),
    ]:
        assert problem in desk.complaint(sale.submitting(row))
    desk.run(sale.submitting(f"settle,,,,{sale.id},{APPLE},10,,,"))
    assert (sale.shares(sale.buyer.account), sale.mark) == (10, t.Mark.NONE)


def test_again_does_not_sweep_what_a_later_settle_has_brought(desk, sale):
    [safe] = offices(desk, next(MEMBERS))
    desk.fund({(sale.buyer.account, desk.assets[APPLE]): 7})
    sweep = f"sweep,{sale.buyer.account},{safe.account},,,{APPLE},,,,"
    command = sale.submitting(sweep, f"settle,,,,{sale.id},,,,,")
    freeze(safe)
    desk.run(command, [3])
    freeze(safe, False)
    assert "not sent again" in desk.complaint(f"{command} --again", 3)
    assert sale.shares(sale.buyer.account) == 507


def test_the_author_of_a_draft_learns_its_fate_also_with_a_key_at_hand(desk):
    public, folder = t.SecretKey.development(99).public.hex(), desk.network.folder
    drafting = f"transfer 1 USD --from 0 --to 99 {desk.key(0)} --cosigner {public}"
    draft = desk.json(f"{drafting} --draft ours.json")
    (folder / "theirs.json").write_text((folder / "ours.json").read_text())
    asking = f"sign ours.json {desk.key(0)}"
    desk.run(asking, [6])
    desk.run(f"sign theirs.json --id {draft['id']} {desk.key(99)}")
    eventually(lambda: desk.json(asking, [0, 6]).get("certified"))
