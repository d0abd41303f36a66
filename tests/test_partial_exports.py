"""What is read from a member's part, or from an export that begins at a snapshot, is what the whole
gives, or else the command refuses. Each test has its own members."""

import contextlib
import re
import shutil

import pytest

import iso
import tallyrun as t
from desk import ISSUER, VENUE, in_seconds, open_desk
from devnet import eventually
from exports import snapshot, take_back_to_format_11, take_snapshots_often
from readers import Postgres, ask
from test_clearing_settler import edit_the_addresses, relay_before


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        take_snapshots_often(desk)
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


class Books:
    def __init__(self, desk, postgres, options=""):
        self.desk, self.url, self.options = desk, postgres.create(), options
        self.catch_up()

    def catch_up(self):
        self.desk.run(f"export --once --postgres {self.url} {self.options}")

    def advising(self, member, folder):
        self.catch_up()
        return f"iso advices --member {member} --postgres {self.url} --out {folder}"

    def advices(self, member, folder, options="") -> dict[str, str]:
        """Takes the new ones out of the folder. Each is under its gist."""
        self.desk.run(f"{self.advising(member, folder)} {options}")
        files = sorted((self.desk.network.folder / folder).glob("*.xml"))
        told = {iso.gist(*iso.read(file)): file.read_text() for file in files}
        assert len(told) == len(files)
        for file in files:
            file.unlink()
        return told


class Market:
    """Two members, each with an account that has cash and the shares of a new company."""

    def __init__(self, desk, *members):
        self.desk, self.members = desk, members
        [created] = desk.send([t.CreateAsset(ISSUER, f"CO{members[0]}", 0)], ISSUER)
        [self.share] = created.result.created
        self.accounts = desk.empty_accounts(*members)
        desk.send([t.Issue(it, self.share, 10_000) for it in self.accounts], ISSUER)
        desk.fund({(it, t.CASH): 10_000_00 for it in self.accounts})

    def trade(self, name, quantity, date=0, seller=0) -> bytes:
        terms = (self.share, quantity, quantity * 100, f"{name}@{self.desk.date}", self.desk.date)
        entries = []
        for own, side in [(seller, t.Side.DELIVER), (1 - seller, t.Side.RECEIVE)]:
            parties = self.members[own], side, self.accounts[own], self.members[1 - own]
            entries.append(t.Entry(name, False, t.Instruction(*parties, *terms).dated(date)))
        self.desk.send(entries, *self.members)
        return t.Obligation.id_of_trade(self.members, terms[3])

    def book(self, quantity, seller=0):
        accounts = self.accounts[seller], self.accounts[1 - seller]
        terms = self.share, quantity, t.CASH, 3 * quantity, self.desk.date
        self.desk.send([t.Book(*accounts, *terms)], VENUE)

    def settle(self, obligation, part=0):
        self.desk.send([t.Settle((t.Leg(obligation, part),))], VENUE)

    def waive(self, obligation, member):
        self.desk.run(f"waive {obligation.hex()} --member {member} {self.desk.key(member)}")

    def passed_time(self) -> int:
        def now():
            return self.desk.client.account(0).proof.checkpoint.time

        time = now()
        eventually(lambda: now() > time)
        return time


def test_claims_are_the_same_from_every_export_that_covers_the_record_time(desk, postgres):
    market = Market(desk, 10, 11)
    whole, partly = market.trade("WHOLE", 1_000), market.trade("PARTLY", 700, seller=1)
    market.settle(partly, 100)
    market.book(50)
    early, record_time = snapshot(desk), market.passed_time()
    market.settle(whole)
    market.settle(partly, 200)
    market.settle(market.trade("LATER", 300, record_time + 1))
    market.book(20, seller=1)

    def dividend(options, folder):
        url = Books(desk, postgres, options).url
        terms = f"CO10 --at {record_time} --ex-date {record_time + 1} --rate 1 --from 0 --event Q1"
        return f"entitlements {terms} --postgres {url} --out {folder}"

    def claims(options, folder):
        desk.run(dividend(options, folder))
        return [(desk.network.folder / f"{folder}/claims-{it}.csv").read_text() for it in (10, 11)]

    true = claims("", "whole")
    rows = [line.split(",") for line in true[0].splitlines()[1:]]
    owed = sorted((row[0], int(row[-2])) for row in rows)
    assert owed == [("deliver", 50_00), ("deliver", 1_000_00), ("receive", 600_00)]
    late = f"--snapshot {early}"
    for place, options in enumerate(["--member 10", "--member 11", late, f"--member 11 {late}"]):
        assert claims(options, f"part-{place}") == true, options
    assert "begins after" in desk.complaint(dividend(f"--snapshot {snapshot(desk)}", "late"))


def test_advices_skip_what_a_new_export_lacks_only_when_they_are_told_to(desk, postgres):
    market = Market(desk, 12, 13)
    missed = market.trade("MISSED", 500)
    whole = Books(desk, postgres)
    assert whole.advices(12, "gap")
    market.settle(missed)
    file = snapshot(desk)
    anew, opening = Books(desk, postgres, f"--snapshot {file}"), int(file.stem)
    assert "was last told of" in desk.complaint(anew.advising(12, "gap"))
    mistaken = f"{anew.advising(12, 'gap')} --from-opening {opening - 1}"
    assert f"--from-opening {opening}" in desk.complaint(mistaken)

    shutil.copytree(desk.network.folder / "gap", desk.network.folder / "skipped")
    assert list(whole.advices(12, "gap")) == ["MISSED: DELI 500 CRDT 500.00 USD"]
    assert anew.advices(12, "skipped", f"--from-opening {opening}") == {}
    assert anew.advices(12, "skipped") == {}


@pytest.mark.parametrize(("members", "member"), [((14, 15), 14), ((16, 17), 17)])
def test_the_trades_in_a_snapshot_get_the_same_advices(desk, postgres, members, member):
    market = Market(desk, *members)
    ended = market.trade("ENDED", 50, in_seconds(86_400))
    market.trade("STAYS", 60, in_seconds(86_400), seller=1)
    whole = Books(desk, postgres)
    late = Books(desk, postgres, f"--member {member} --snapshot {snapshot(desk)}")

    def news(*sources) -> list[str]:
        first, *others = (it.advices(member, f"{member}-{at}") for at, it in enumerate(sources))
        assert others == [first] * len(others)
        return list(first)

    assert news(whole, late, whole, late) == ["ENDED: mtchd, pdg FUTU", "STAYS: mtchd, pdg FUTU"]
    market.waive(ended, member)
    asked = ["ENDED: pdg_cxl, mtchd, pdg FUTU", "cancel ENDED: pdg_cxl CONF"]
    assert news(whole, late, late, whole) == asked
    market.waive(ended, sum(members) - member)
    assert news(whole, late, late, whole) == ["cancel ENDED: canc CANI", "ENDED: canc CANI, mtchd"]
    assert news(whole, late, late, whole) == []


def test_advices_refuse_a_snapshot_that_hides_parts_nets_or_requests(desk, postgres):
    market = Market(desk, 18, 19)
    begun = market.trade("BEGUN", 1_000)
    market.settle(begun, 600)
    market.book(5)
    market.waive(market.trade("ASKED", 50, in_seconds(86_400)), 18)
    late = Books(desk, postgres, f"--snapshot {(file := snapshot(desk))}")
    Books(desk, postgres).advices(18, "old")
    market.settle(begun)
    refusal = desk.complaint(late.advising(18, "new"))
    assert "1 obligations that were due" in refusal and "1 nets" in refusal
    assert "a request to cancel" in desk.complaint(late.advising(18, "old"))
    told = late.advices(18, "new", f"--from-opening {int(file.stem)}")
    assert "BEGUN: DELI 400 CRDT 400.00 USD PARC" in told


def test_one_validator_cannot_hide_a_part_that_settled_before_the_snapshot(desk, postgres):
    market = Market(desk, 40, 41)
    begun = market.trade("BEGUN", 1_000)
    height = desk.send([t.Transfer(0, 100, t.CASH, 1)], 0)[0].height
    count = desk.network.get(0, f"/v1/parties?min_height={height}")[40]["notices"]
    market.settle(begun, 600)
    late = Books(desk, postgres, f"--snapshot {(file := snapshot(desk))}")
    market.settle(begun)
    late.catch_up()

    def lie(_, truth):
        return re.sub(rb'"notices":\d+', f'"notices":{count}'.encode(), truth)

    with relay_before(desk, 0, lie):
        try:
            desk.run(
                f"iso advices --member 40 --postgres {late.url} --out lied --validator 0"
                f" --from-opening {int(file.stem)}"
            )
        finally:
            edit_the_addresses(desk, lambda listed: listed[0].update(api=desk.network.urls[0]))
    told = [iso.gist(*iso.read(it)) for it in (desk.network.folder / "lied").glob("*.xml")]
    assert "BEGUN: DELI 400 CRDT 400.00 USD PARC" in told


def test_a_migration_finds_what_each_obligation_was_at_the_opening(desk, postgres):
    market = Market(desk, 20, 21)
    begun = market.trade("BEGUN", 700, seller=1)
    market.settle(begun, 100)
    market.trade("WAITS", 80)
    market.book(50)
    file = snapshot(desk)
    market.settle(begun, 200)
    market.settle(begun, 200)
    market.book(70, seller=1)
    market.trade("LATER", 9)
    noted = f"""SELECT opening_quantity, opening_cash FROM written_obligations
                WHERE asset = {market.share} ORDER BY 1"""
    for part in "", "--member 20", "--member 21":
        books = Books(desk, postgres, f"--snapshot {file} {part}")
        before = ask(books.url, noted).split()
        take_back_to_format_11(books.url)
        books.catch_up()
        assert ask(books.url, noted).split() == before == ["-600|-60000", "50|150", "80|8000", "|"]


def test_no_command_reads_an_export_that_ends_in_another_history(desk, postgres):
    books = Books(desk, postgres)
    ask(books.url, "UPDATE progress SET checkpoint = reverse(checkpoint)")
    dividend = f"entitlements S1 --at {in_seconds(-1)} --rate 1 --from 0"
    for words in "iso advices --member 1", "iso statements --member 1", dividend:
        assert "another history" in desk.complaint(f"{words} --postgres {books.url} --out false")


@pytest.mark.parametrize(("members", "member"), [((22, 23), 22), ((24, 25), 25)])
def test_parts_from_before_the_snapshot_count_in_a_confirmation(desk, postgres, members, member):
    market = Market(desk, *members)
    begun, untouched = market.trade("BEGUN", 1_000), market.trade("UNTOUCHED", 70)
    market.settle(begun, 600)
    file = snapshot(desk)
    for obligation, part in (begun, 100), (begun, 0), (untouched, 0):
        market.settle(obligation, part)
    whole = Books(desk, postgres).advices(member, f"all-{member}")
    late = Books(desk, postgres, f"--snapshot {file}")
    told = late.advices(member, f"rest-{member}", f"--from-opening {int(file.stem)}")
    confirmations = {gist: text for gist, text in told.items() if "USD" in gist}
    assert [it.split()[-1] for it in confirmations] == ["PAIN", "PARC", "USD"]
    assert confirmations.items() <= whole.items()
