"""A broker's jobs, with the shipped commands and the devnet's settler. Each has its own members."""

import contextlib
import json
import time

import pytest

import readers
import tallyrun as t
from desk import ISSUER, Desk, in_seconds, open_desk
from devnet import eventually

SHARE = 5


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network")) as desk:
        yield desk


@pytest.fixture(scope="module")
def ask(desk):
    """Brings the export up to date, and asks it."""
    with contextlib.closing(readers.Postgres()) as postgres:
        database = postgres.create()

        def ask(sql: str) -> str:
            desk.run(f"export --once --postgres {database}")
            return readers.ask(database, sql)

        yield ask


class Deal:
    """Between two members, each with a new and empty account."""

    def __init__(self, desk: Desk, seller: int, buyer: int) -> None:
        self.desk, self.members = desk, (seller, buyer)
        self.accounts = self.seller, self.buyer = desk.empty_accounts(seller, buyer)
        self.trade = f"T{self.seller}@{desk.date}"
        self.id = t.Obligation.id_of_trade(self.members, self.trade)

    def instruct(self, side: str, terms: str) -> str:
        own = int(side == "receive")
        return self.desk.outcome(
            f"instruct {side} {terms} --account {self.accounts[own]} --trade {self.trade}"
            f" --counterparty member-{self.members[1 - own]} {self.desk.key(self.members[own])}"
        )

    def agree(self, terms: str) -> None:
        """It is due at once."""
        terms += f" --settle-on {in_seconds(0)}"
        assert [self.instruct(it, terms) for it in ("deliver", "receive")] == ["pending", "matched"]

    def row(self, own: int, kind: str, **terms: object) -> dict:
        ours, theirs = (f"member-{self.members[it]}" for it in (own, 1 - own))
        sides = {"member": ours, "account": self.accounts[own], "counterparty": theirs}
        until = time.strftime("%FT%TZ", time.gmtime(self.desk.date // 1000))
        return {"kind": kind, **sides, "trade": self.trade, "valid_until": until, **terms}

    def wait_for_its_end(self) -> int:
        """Returns the block time."""
        return self.desk.client.obligation_end(self.id, self.members[0]).proof.checkpoint.time

    def holdings(self) -> list[dict[int, int]]:
        return [self.desk.holdings(account) for account in self.accounts]

    def told(self, member: int) -> list[dict]:
        lines = self.desk.run(f"notices member-{member} --id {self.id.hex()} --json").splitlines()
        return list(map(json.loads, lines))


def test_two_files_match_without_funds_and_the_trade_settles_on_its_date(desk):
    deal, date = Deal(desk, 10, 11), in_seconds(6)
    terms = {"asset": "S5", "quantity": 10, "cash": "523.00", "settle_on": date}
    assert desk.submit_file("sale", [deal.row(0, "deliver", **terms)], 10) == ["pending"]
    assert desk.client.pending_sides(11, of_others=True)[0].dated.settle_at == date
    assert not desk.client.instructions(11, of_others=True)
    assert desk.submit_file("purchase", [deal.row(1, "receive", **terms)], 11) == ["matched"]
    assert deal.holdings() == [{}, {}]

    desk.fund({(deal.seller, SHARE): 10, (deal.buyer, t.CASH): 523_00})
    funded = in_seconds(0)
    assert date <= deal.wait_for_its_end() < max(date, funded) + 5_000
    assert deal.holdings() == [{t.CASH: 523_00}, {SHARE: 10}]
    for member in deal.members:
        desk.run(f"ending {deal.id.hex()} --member {member}")
        told = deal.told(member)
        assert [it["event"]["what"]["obligation"]["change"] for it in told] == ["due", "settled"]
    saved = desk.network.folder / "event.json"
    saved.write_text(json.dumps(told[1]))
    assert "got 10 S5" in desk.run("verify event.json")
    for count in (1, 2):
        saved.write_text(json.dumps(told[1]).replace('"-52300"', '"-5230"', count))
        desk.run("verify event.json", range(1, 9))


def test_a_buyer_that_is_short_until_the_afternoon_keeps_its_trade(desk, ask):
    deal = Deal(desk, 12, 13)
    desk.fund({(deal.seller, SHARE): 10})
    deal.agree("10 S5 --cash 523.00")
    assert "counterparty lacks cash" in desk.run("obligations member-12 --due")
    assert "we lack cash" in desk.run("obligations member-13 --due")
    funding = desk.json("obligations member-13 --funding")["funding"]
    assert {it["asset"]: it["needs"] for it in funding} == {t.CASH: "52300", SHARE: "0"}
    status = f"SELECT state, reason, short_account FROM obligations WHERE trade = '{deal.trade}'"
    assert ask(status) == f"due|lacks_cash|{deal.buyer}"

    desk.fund({(deal.buyer, t.CASH): 523_00})
    funded = in_seconds(0)
    assert deal.wait_for_its_end() < funded + 5_000
    eventually(lambda: ask(status) == "settled||")


def test_one_waiver_ends_nothing_and_two_do(desk):
    deal = Deal(desk, 14, 15)
    deal.agree("10 S5 --cash 523.00")
    waivers = [f"waive {deal.id.hex()} --member member-{it} {desk.key(it)}" for it in deal.members]
    assert desk.outcome(waivers[0]) == "pending"
    assert "waived by member 14" in desk.run("obligations member-15")
    assert desk.outcome(waivers[1]) == "settled"
    assert desk.run(f"ending {deal.id.hex()} --member 14", (3,)).startswith("waived")


def test_what_the_seller_has_settles_and_the_rest_later_unless_the_trade_is_whole(desk, ask):
    whole, deal = Deal(desk, 16, 17), Deal(desk, 16, 17)
    for each, option in [(whole, "--whole"), (deal, "")]:
        desk.fund({(each.seller, SHARE): 550, (each.buyer, t.CASH): 420_000_01})
        each.agree(f"1000 S5 --cash 420000.01 {option}")
    part = [{t.CASH: 231_000_01}, {t.CASH: 189_000_00, SHARE: 550}]
    eventually(lambda: deal.holdings() == part)
    desk.fund({(deal.seller, SHARE): 450})
    deal.wait_for_its_end()
    assert deal.holdings() == [{t.CASH: 420_000_01}, {SHARE: 1_000}]
    assert whole.holdings() == [{SHARE: 550}, {t.CASH: 420_000_01}]

    lines = f"FROM statement WHERE account = {deal.seller} AND asset = 0 ORDER BY height"
    expected = ["231000.01|231000.01", "189000.00|420000.01"]
    eventually(lambda: ask(f"SELECT amount, balance {lines}").split() == expected)
    then = f"balances_at((SELECT time {lines} LIMIT 1)) WHERE account = {deal.buyer}"
    assert ask(f"SELECT amount FROM {then} ORDER BY asset").split() == ["18900000", "550"]


def test_a_ring_of_empty_accounts_settles_under_the_settlers_key_alone(desk):
    members, date = (18, 19, 20), in_seconds(0)
    accounts, ids = desk.empty_accounts(*members), []
    for seller, buyer in [(0, 1), (1, 2), (2, 0)]:
        if len(ids) == 2:
            assert desk.outcome(f"settle {ids[0].hex()} {desk.key(21)}") == "unauthorized"
        terms = (SHARE, 100, 5_000_00, f"RING@{desk.date}", desk.date)
        for own, other, side in [(seller, buyer, t.Side.DELIVER), (buyer, seller, t.Side.RECEIVE)]:
            given = t.Instruction(members[own], side, accounts[own], members[other], *terms)
            desk.send([given.dated(date)], members[own])
        ids.append(desk.client.ending(given.dated(date)).notice.events[0].what.obligation)
    ends = map(desk.client.obligation_end, ids, members)
    assert len({end.height for end in ends}) == 1
    assert [desk.holdings(account) for account in accounts] == [{}] * 3


def test_a_share_settles_against_euros_and_euros_against_dollars(desk):
    [euro] = desk.send([t.CreateAsset(ISSUER, "EUR", 2)], ISSUER)[0].result.created
    deal, terms = Deal(desk, 22, 23), f"10 S5 --cash 480.50 --settle-on {in_seconds(0)}"
    desk.fund({(deal.seller, SHARE): 10})
    assert deal.instruct("deliver", f"{terms} --currency EUR") == "pending"
    assert deal.instruct("receive", terms) == "mismatch_currency"
    assert deal.instruct("receive", f"{terms} --currency EUR") == "matched"
    assert desk.outcome(f"settle {deal.id.hex()}") == "insufficient_cash"

    exchange = Deal(desk, 22, 23)
    desk.send([t.Issue(it, euro, 480_50) for it in (deal.buyer, exchange.seller)], ISSUER)
    desk.fund({(exchange.buyer, t.CASH): 523_00})
    exchange.agree("480.50 EUR --cash 523.00")
    deal.wait_for_its_end(), exchange.wait_for_its_end()
    assert deal.holdings() == [{euro: 480_50}, {SHARE: 10}]
    assert exchange.holdings() == [{t.CASH: 523_00}, {euro: 480_50}]


def test_a_typing_error_is_amended_under_the_same_id(desk, ask):
    deal, terms = Deal(desk, 24, 25), f"S5 --cash 523.00 --settle-on {desk.date}"
    assert deal.instruct("deliver", f"100 {terms}") == "pending"
    assert deal.instruct("receive", f"10 {terms}") == "mismatch_quantity"
    assert deal.instruct("deliver", f"10 {terms} --revision 1") == "pending"
    assert deal.instruct("deliver", f"100 {terms}") == "duplicate_instruction"
    assert deal.instruct("receive", f"10 {terms}") == "matched"
    assert deal.instruct("deliver", f"100 {terms}") == "duplicate_instruction"
    [listed] = desk.json("obligations member-24 --open")["obligations"]
    assert listed["obligation"]["quantity"] == "10"
    sides = f"SELECT status FROM dated_instructions WHERE trade = '{deal.trade}' ORDER BY height"
    statuses = [it for it in ask(sides).split() if it != "duplicate_instruction"]
    assert statuses == ["replaced", "mismatch_quantity", "matched", "matched"]
    trades = f"SELECT quantity FROM obligation_trades WHERE obligation = '\\x{deal.id.hex()}'"
    assert ask(trades) == "10"


def test_amounts_beyond_64_bits_stop_no_reader(desk, ask):
    (one, other), date, most = desk.empty_accounts(26, 26), in_seconds(4), 2**64 - 1
    there = t.Book(one, other, SHARE, most, t.CASH, most, date)
    back = t.Book(other, one, SHARE, most, t.CASH, most, date + 1)
    desk.send([there, back] * 3, 26)
    desk.run(f"obligations member-26 --funding --until {date}")
    eventually(lambda: not desk.owed(26, due=False))
    # The settler may have been first.
    desk.outcome(f"settle {there.net.hex()} {back.net.hex()}")
    postings = desk.client.obligation_end(there.net, 26).notice.events[0].postings
    assert {abs(it.amount) for it in postings} == {3 * most}
    largest = f"SELECT max(amount), sum(amount) FROM postings WHERE account = {one}"
    assert ask(largest) == f"{3 * most}|0"
    assert str(3 * most) in desk.run("notices member-26").replace(",", "")


def test_the_console_shows_a_members_obligations_and_a_blocks_events(desk, page):
    deal = Deal(desk, 27, 28)
    deal.agree("10 S5 --cash 7 --currency S6")
    for place, words in [
        ("member/27", f"7 S6  ·  {deal.buyer} → {deal.seller}"),
        (f"block/{deal.told(27)[0]['height']}", "receive 10 S5 for 7 S6 on 20"),
    ]:
        page.goto(f"{desk.network.urls[0]}/#{place}")
        page.locator("#found").get_by_text(words).first.wait_for()
        page.locator("#found").get_by_text("due", exact=True).first.wait_for()


def test_two_members_close_a_trade_out_each_with_its_own_key_alone(desk):
    deal = Deal(desk, 40, 41)
    deal.agree("10 S5 --cash 523.00")
    desk.fund({(deal.seller, t.CASH): 25_00})
    fee = f"transfer,{deal.seller},{deal.buyer},,,USD,12.50,,"
    waivers = [f"waive,,,{member},{deal.id.hex()},S5,10,523.00," for member in deal.members]
    desk.key(41)
    cosigner = desk.run("keys show 41.key").strip()

    def drafting(name: str, *rows: str) -> str:
        header = "kind,from,to,member,obligation,asset,quantity,cash,linked"
        (desk.network.folder / f"{name}.csv").write_text("\n".join([header, *rows, ""]))
        return f"submit {name}.csv {desk.key(40)} --cosigner {cosigner} --draft {name}.json"

    assert "one linked group" in desk.complaint(drafting("loose", fee, fee))
    assert "by half" in desk.complaint(drafting("half", f"{fee}true", waivers[0]))
    group = [f"{fee}true", f"{waivers[0]}true", waivers[1]]
    begun = drafting("begun", *group)
    assert "unauthorized" in desk.run(f"submit begun.csv {desk.key(40)}", [3])
    assert "could pay twice" in desk.complaint(begun, 6)

    words = drafting("close-out", *group)
    draft = desk.json(words)["id"]
    assert "may hold a payment" in desk.complaint(words)
    assert deal.holdings() == [{t.CASH: 25_00}, {}]
    for _ in range(2):
        signed = desk.json(f"sign close-out.json --id {draft} {desk.key(41)}")
        assert signed["certified"]["result"]["outcomes"] == ["settled", "pending", "settled"]
    assert deal.holdings() == [{t.CASH: 12_50}, {t.CASH: 12_50}]


def test_a_repos_far_leg_waits_for_its_date_through_a_restart_from_snapshots(tmp_path):
    with open_desk(tmp_path) as desk:
        network, often = desk.network, {"snapshot_period_ms": 2_000, "snapshot_min_mib": 0}
        for validator in range(4):
            network.kill(validator)
            network.start(validator, history=often)
        deal, date = Deal(desk, 10, 11), in_seconds(15)
        desk.fund({(deal.seller, SHARE): 100, (deal.buyer, t.CASH): 9_000_00})
        shares = {"asset": "S5", "quantity": 100}
        far = {**shares, "cash": "9010.00", "settle_on": date, "whole": "true"}
        near = {"kind": "trade", "from": deal.seller, "to": deal.buyer, "cash": "9000.00"}
        rows = [near | shares, deal.row(0, "receive", **far), deal.row(1, "deliver", **far)]
        rows = [row | {"linked": str(row is not rows[-1]).lower()} for row in rows]
        assert desk.submit_file("repo", rows, 10, 11) == ["settled", "pending", "matched"]
        assert desk.outcome(f"settle {deal.id.hex()}") == "not_due"
        desk.fund({(deal.seller, t.CASH): 10_00})

        def has_a_later_snapshot(validator: int) -> bool:
            files = (tmp_path / f"validator-{validator}").glob("**/*.snapshot")
            return any(int(file.stem) > desk.client.min_height for file in files)

        eventually(lambda: all(map(has_a_later_snapshot, range(4))))
        for step in (network.kill, network.start):
            for validator in range(4):
                step(validator)
        assert deal.wait_for_its_end() >= date
        assert deal.holdings() == [{SHARE: 100}, {t.CASH: 9_010_00}]
