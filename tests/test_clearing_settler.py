"""What `tallyrun settler` promises beside restarts, rivals, liars and spiteful members."""

import contextlib
import json
import signal
import time
import urllib.error
import urllib.request
from dataclasses import replace

import pytest

import tallyrun as t
from desk import VENUE, in_seconds, open_desk
from devnet import PATIENCE, eventually
from false_api import false_api
from tallyrun._codec import decode_as, encode
from tallyrun._hashing import digest

HOUSE, SHARE = 9, 500
"""The house's account has plenty of everything."""
TIGHT = dict(snapshot_period_ms=1_000, snapshot_min_mib=0, retention_mib=1, min_results_ms=0)


@pytest.fixture
def desk(request, tmp_path):
    with open_desk(tmp_path, "--no-settler", *getattr(request, "param", [])) as desk:
        yield desk


@pytest.fixture
def distant_desk(tmp_path):
    with open_desk(tmp_path, "--no-settler", "--delays", "continents") as desk:
        yield desk


def bare(payer, payee, cash, date):
    """Two trades whose net is a payment."""
    return [
        t.Book(payee, payer, SHARE, 1, t.CASH, cash + 1, date),
        t.Book(payer, payee, SHARE, 1, t.CASH, 1, date),
    ]


def cash_of(desk, account):
    return desk.holdings(account).get(t.CASH, 0)


def settle_a_trade(desk, seller=91, buyer=92):
    """Returns once a settler has settled a new, funded trade of these members."""
    until = in_seconds(600)
    name = f"T{time.time_ns() % 10**12}@{until}"
    terms = [(seller, t.Side.DELIVER, buyer), (buyer, t.Side.RECEIVE, seller)]
    sides = [
        t.Instruction(member, side, 100 + member, other, 101 + seller, 1, 100, name, until)
        for member, side, other in terms
    ]
    date = in_seconds(0)
    desk.send([side.dated(date) for side in sides], seller, buyer)
    trade = t.Obligation.id_of_trade((seller, buyer), name)
    desk.client.obligation_end(trade, seller, timeout=PATIENCE)


def let_the_settler_pass(desk):
    """By then it has sent whatever it would, with all that it reads at its start."""
    eventually(lambda: not desk.owed(due=False))
    for _ in range(4):
        settle_a_trade(desk)


@contextlib.contextmanager
def settler_with_notes(desk, options):
    """Yields a way to read what it has told its operator."""
    path = desk.network.folder / "notes"
    with path.open("w") as log, desk.start(f"settler {options}", stdout=log, stderr=log) as settler:
        try:
            yield path.read_text
        finally:
            settler.kill()


@contextlib.contextmanager
def relay_before(desk, validator, alter):
    """Commands then reach the validator through it. `alter` takes a path and a true answer."""

    def answer(path, body):
        form = "json" if path.startswith(("/v1/parties", "/v1/appointments")) else "octet-stream"
        headers = dict.fromkeys(["accept", "content-type"], f"application/{form}")
        request = urllib.request.Request(desk.network.urls[validator] + path, body or None, headers)
        try:
            with urllib.request.urlopen(request, timeout=PATIENCE) as true:
                return 200, alter(path, true.read())
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()

    with false_api(answer) as url:
        edit_the_addresses(desk, lambda listed: listed[validator].update(api=url))
        yield


def edit_the_addresses(desk, edit):
    path = desk.network.folder / "network.json"
    network = json.loads(path.read_text())
    edit(network["validators"])
    path.write_text(json.dumps(network))


def restart_each(desk, **settings):
    for validator in range(4):
        desk.network.kill(validator)
        desk.network.start(validator, **settings)
        desk.network.wait_until_healthy(validator)


def prune_all_so_far(desk, validators):
    height = desk.client.account(0).proof.checkpoint.height

    def is_pruned():
        desk.send([t.Transfer(0, 100, t.CASH, 1)] * 8_000, 0)
        return all(int(desk.network.get(it, "/v1/status")["oldest"]) > height for it in validators)

    eventually(is_pruned)


def let_blocks_pass(desk, blocks):
    last = desk.network.get(0, "/v1/status")["committed"] + blocks
    while desk.network.get(0, "/v1/status")["committed"] <= last:
        desk.send([t.Transfer(0, 100, t.CASH, 1)], 0)


def book_a_disguised_gain_and_loss(desk):
    """Six others buy the share at 100.00. Returns the accounts that gain and lose."""
    gains, loses = desk.empty_accounts(20, 20)
    desk.fund({(gains, SHARE): 1})
    date, buyers = in_seconds(6), range(101, 107)
    books = [t.Book(HOUSE, buyer, SHARE, 10, t.CASH, 1_000_00, date) for buyer in buyers]
    books += [
        t.Book(gains, HOUSE, SHARE, 1, t.CASH, 40_000_00, date),
        t.Book(HOUSE, loses, SHARE, 1, t.CASH, 80_000_00, date),
    ]
    desk.send(books, VENUE)
    return gains, loses


def test_a_settler_without_any_history_pays_no_disguised_gain_before_its_loss(desk):
    gains, loses = book_a_disguised_gain_and_loss(desk)
    with desk.settler():
        eventually(lambda: len(desk.owed()) == 2)
    restart_each(desk, history=TIGHT)
    prune_all_so_far(desk, range(4))
    with desk.settler():
        let_the_settler_pass(desk)
        assert cash_of(desk, gains) == 0
        desk.fund({(loses, t.CASH): 80_000_00})
        eventually(lambda: not desk.owed())


def test_a_settler_says_which_members_have_too_many_nets_to_settle_without_lines(desk):
    date = in_seconds(6)
    desk.send([t.Book(HOUSE, 120, asset, 1, t.CASH, 1, date) for asset in range(1, 952)], VENUE)
    with settler_with_notes(desk, desk.key(VENUE)) as notes:
        eventually(lambda: "members 9 and 20 have over 950 nets due" in notes())
    assert len(desk.owed()) == 951
    with desk.settler(options="--trust 9 --trust member-20"):
        eventually(lambda: not desk.owed())


@pytest.mark.parametrize("gain", [2_000_00, 3_000_00])
def test_two_settlers_pay_nobody_more_than_it_is_owed_on_balance(distant_desk, gain):
    desk, members = distant_desk, range(20, 30)
    gains, loses = desk.empty_accounts(*members), desk.empty_accounts(*members)
    with desk.settler(), desk.settler("rival", validator=2):
        books = []
        for nth in range(len(members)):
            date = in_seconds(10 + 1.1 * nth)
            books += bare(HOUSE, gains[nth], gain, date)
            books += bare(loses[nth], HOUSE, 1_000_00, date)
        desk.send(books, VENUE)
        let_the_settler_pass(desk)
        assert max(cash_of(desk, it) for it in gains) <= gain - 1_000_00
        desk.fund({(it, t.CASH): 1_000_00 for it in loses})
        eventually(lambda: not desk.owed())
    assert {cash_of(desk, it) for it in gains} == {gain}


@pytest.mark.parametrize(
    ("liar", "lie"),
    [(0, "omits the loss"), (0, "reverses the loss"), (0, "stops a sale"), (1, "renames the loss")],
)
def test_one_validators_false_list_neither_frees_a_gain_nor_holds_up_a_sale(desk, liar, lie):
    (gains, loses), date = desk.empty_accounts(20, 20), in_seconds(6)
    loss, sale = bare(loses, HOUSE, 5_000_00, date), t.Book(HOUSE, 121, 3, 1, t.CASH, 100, date)
    desk.send([*bare(HOUSE, gains, 1_000_00, date), *loss, sale], VENUE)
    eventually(lambda: len(desk.owed(due=True)) == 3)
    told, page = [], tuple[t.ListedObligation, ...]

    def falsify(listed):
        net = listed.obligation
        if net.id != (sale.net if lie == "stops a sale" else loss[0].net):
            return [listed]
        if lie == "renames the loss" and told:
            return [listed]  # From now on the true loss is listed, and the false gain is not.
        told.append(lie)
        stopped = replace(net, low=replace(net.low, mark=t.Mark.STOPPED))
        other_id = bytes([net.id[0] ^ 1]) + net.id[1:]
        false = {
            "omits the loss": [],
            "reverses the loss": [replace(net, cash=-net.cash)],
            "stops a sale": [stopped],
            "renames the loss": [replace(stopped, id=other_id, cash=-2 * net.cash)],
        }
        return [replace(listed, obligation=it) for it in false[lie]]

    def alter(path, body):
        if not path.startswith("/v1/obligations"):
            return body
        return encode(tuple(it for true in decode_as(page, body) for it in falsify(true)), page)

    with relay_before(desk, 0, alter), desk.settler():
        eventually(lambda: told and not desk.owed(21))
        let_the_settler_pass(desk)
    assert cash_of(desk, gains) == 0


def test_a_settler_with_one_address_says_what_it_needs(desk):
    edit_the_addresses(desk, lambda listed: [it.update(api=listed[0]["api"]) for it in listed])
    with settler_with_notes(desk, desk.key(VENUE)) as notes:
        assert "give it every validator's address" in eventually(
            lambda: notes().endswith("\n") and notes()
        )


def test_one_member_cannot_use_up_the_settlers_work(desk):
    quotas = t.Quotas(10**6, 4 * 10**6, 10**4, 10**6, 2 << 20)
    governor = t.SecretKey(digest("development-governor", b""))
    motion = desk.client.sign([t.Propose(t.SetQuotas(VENUE, quotas))], [governor])
    assert list(desk.client.submit(motion).outcomes) == [t.Outcome.SETTLED]
    with settler_with_notes(desk, desk.key(VENUE)) as notes:
        date = in_seconds(12)
        nets = [(asset, date + later) for asset in range(1, 1_001) for later in range(12)]
        desk.send([t.Book(9, 109, asset, 1, t.CASH, 1, date) for asset, date in nets], 9)
        let_the_settler_pass(desk)
        eventually(lambda: "members 9 and 9 have had more" in notes())
        settle_a_trade(desk)


@pytest.mark.parametrize("replaced", [21, 23])
def test_a_settler_goes_on_without_a_key_that_is_replaced(desk, replaced):
    desk.send([t.RevokeMandate(it, VENUE) for it in (21, 22, 23)], 21, 22, 23)
    with settler_with_notes(desk, f"{desk.key(21)} {desk.key(23)}") as notes:
        eventually(lambda: "settling for 2 members" in notes())
        key = t.SecretKey.generate().prove(desk.network.genesis.network, t.ForSigning(replaced))
        desk.send([t.RotateKey(replaced, key)], replaced)
        settle_a_trade(desk, seller=21 + 23 - replaced, buyer=22)
        assert "going on without it" in notes()


def test_where_reads_are_closed_a_settler_reads_on_with_its_next_key(desk):
    restart_each(desk, api={"readers": "parties"})
    network = desk.network
    reader = t.Client(network.genesis, network.urls, reader=t.SecretKey.development(0))
    with t.BlockingClient(reader) as desk.client:
        test_a_settler_goes_on_without_a_key_that_is_replaced(desk, 21)


def test_a_settler_whose_next_block_is_pruned_begins_anew_while_a_validator_is_down(desk):
    restart_each(desk, history=TIGHT)
    with desk.settler(options="--timeout 3s") as settler:
        settle_a_trade(desk)
        settler.send_signal(signal.SIGSTOP)
        desk.network.kill(3)
        let_blocks_pass(desk, 30)
        prune_all_so_far(desk, range(3))
        settler.send_signal(signal.SIGCONT)
        settle_a_trade(desk)


def test_a_settler_that_was_paused_pays_no_gain_by_the_blocks_of_before(desk):
    house, gains, loses = desk.empty_accounts(19, 20, 20)
    with desk.settler() as settler:
        settle_a_trade(desk)
        date = in_seconds(3)
        desk.send(bare(house, gains, 1_000_00, date), VENUE)
        eventually(lambda: in_seconds(0.3) > date)
        settler.send_signal(signal.SIGSTOP)
        eventually(lambda: len(desk.owed(due=True)) == 1)
        # That is more than it is sent at once.
        let_blocks_pass(desk, 200)
        desk.send(bare(loses, house, 5_000_00, in_seconds(3)), VENUE)
        eventually(lambda: len(desk.owed(due=True)) == 2)
        desk.fund({(house, t.CASH): 1_000_00})
        settler.send_signal(signal.SIGCONT)
        let_the_settler_pass(desk)
        assert cash_of(desk, gains) == 0


def test_a_loss_at_a_wrong_price_holds_a_gain_back_in_a_thin_market_too(desk):
    (gains, loses), date = desk.empty_accounts(20, 20), in_seconds(6)
    loss = t.Book(HOUSE, loses, SHARE, 1, t.CASH, 80_000_00, date)
    desk.send([*bare(HOUSE, gains, 1_000_00, date), loss], VENUE)
    with desk.settler():
        let_the_settler_pass(desk)
    assert cash_of(desk, gains) == 0


@pytest.mark.parametrize("desk", [["--protocol", "2"]], indirect=True)
def test_under_protocol_2_no_command_gives_up_a_nets_honest_trades_unless_it_is_told_to(desk):
    honest, stolen = (t.Book(120, HOUSE, 121, 10, t.CASH, it, desk.date) for it in (1_000_00, 1))
    others = [replace(stolen, settle_at=desk.date + later) for later in (1, 2, 3)]
    desk.send([honest, stolen, *others], VENUE)

    def stop(book):
        return f"waive {book.net.hex()} --member 20 --stop {desk.key(20)}"

    def stop_by_file(book, mark):
        rows = f"kind,member,obligation,mark\nwaive,20,{book.net.hex()},{mark}\n"
        (desk.network.folder / f"{mark}.csv").write_text(rows)
        return f"submit {mark}.csv {desk.key(20)}"

    def stop_by_draft(book):
        draft, signer = f"{book.net.hex()}.json", t.SecretKey.development(20).public.hex()
        drafting = stop(book).replace(desk.key(20), desk.key(21))
        desk.run(f"{drafting} --all-trades --cosigner {signer} --draft {draft}")
        return f"sign {draft} --id {desk.json(f'sign {draft}', (6,))['id']} {desk.key(20)}"

    unasked = stop(honest), stop_by_file(honest, "stopped"), stop_by_draft(honest), stop(others[0])
    for words in unasked:
        assert "gives up every trade" in desk.complaint(words)
    desk.run(f"{stop(others[0])} --all-trades")
    desk.run(stop_by_file(others[1], "stopped_all"))
    desk.run(f"{stop_by_draft(others[2])} --all-trades")
    desk.fund({(120, t.CASH): 1})  # So that the list is no older than the stops.
    assert [it.high.mark for it in desk.owed()] == [t.Mark.NONE, *[t.Mark.STOPPED] * 3]


def test_a_program_that_stops_a_net_does_not_give_up_its_honest_trades(desk):
    date = in_seconds(6)
    honest, stolen = (t.Book(120, HOUSE, 121, 10, t.CASH, cash, date) for cash in (1_000_00, 1))
    desk.send([honest, stolen], VENUE)
    desk.send([t.Waive(20, honest.net, t.Stopped())], 20)
    eventually(lambda: desk.owed(due=True))
    desk.send([t.Waive(HOUSE, honest.net, t.Stopped())], HOUSE)
    assert [net.trades for net in desk.owed()] == [2]


def test_a_stop_on_a_net_needs_no_consent_to_give_up_its_trades(desk):
    nets = [t.Book(120, HOUSE, asset, 10, t.CASH, 1, desk.date) for asset in (1, 2)]
    desk.send(nets, VENUE)
    desk.run(f"waive {nets[0].net.hex()} --member 20 --stop")
    row = {"kind": "waive", "member": 20, "obligation": nets[1].net.hex(), "mark": "stopped"}
    assert desk.submit_file("stop", [row], 20) == ["pending"]
