"""The manual's table of which trades carry a dividend or a split, and corrections of claims."""

import contextlib
import csv
import subprocess
from collections import Counter

import pytest

import desk as desks
import tallyrun as t
from desk import ISSUER, VENUE, open_desk
from devnet import PATIENCE, ROOT, eventually
from exports import snapshot, take_snapshots_often
from readers import Postgres

PAYER = 0


def cases() -> list[dict[str, str]]:
    lines = (ROOT / "tests/dividend-cases.md").read_text().splitlines()
    heading, *rows = (
        [cell.strip(" `") for cell in line.split("|")[1:-1]] for line in lines if line[:2] == "| "
    )
    return [dict(zip(heading, row, strict=True)) for row in rows]


class Company:
    """Member 1 sells to member 2, and each trade has two accounts of its own."""

    def __init__(self, desk, postgres):
        self.desk, self.postgres, self.books = desk, postgres, postgres.create()
        [self.share] = desk.send([t.CreateAsset(ISSUER, "ACME", 0)], ISSUER)[0].result.created
        self.accounts = {}

    def open(self, *names, buyer=2):
        created = self.desk.empty_accounts(*[1, buyer] * len(names))
        self.accounts |= zip(names, zip(created[::2], created[1::2], strict=True), strict=True)
        self.desk.send([t.Issue(it, self.share, 100) for it in created[::2]], ISSUER)
        self.desk.fund({(it, t.CASH): 1_000_00 for it in created})

    def trade_id(self, name):
        return f"{name}@{self.desk.date}"

    def obligation(self, name):
        return t.Obligation.id_of_trade((1, 2), self.trade_id(name))

    def instruct(self, name, date, *members):
        terms = self.share, 100, 100, self.trade_id(name), self.desk.date
        for member in members:
            side = t.Side.DELIVER if member == 1 else t.Side.RECEIVE
            own = t.Instruction(member, side, self.accounts[name][member - 1], 3 - member, *terms)
            self.desk.send([own if date is None else own.dated(date)], member)

    def book(self, name, date):
        return t.Book(*self.accounts[name], self.share, 100, t.CASH, 1, date)

    def book_and_wait_until_due(self, name):
        for lead_ms in 1_000, 4_000, 16_000, 64_000:
            booking = self.book(name, self.now() + lead_ms)
            envelope = self.desk.client.sign([booking], [t.SecretKey.development(VENUE)])
            if self.desk.client.submit(envelope, timeout=PATIENCE).outcomes[0] == t.Outcome.MATCHED:
                return eventually(lambda date=booking.settle_at: self.now() >= date)
        raise AssertionError("no booking came in time")

    def now(self):
        return self.desk.client.account(0).proof.checkpoint.time

    def passed_time(self):
        time = self.now()
        eventually(lambda: self.now() > time)
        return time

    def export(self, books=None, options=""):
        self.desk.run(f"export --once --postgres {books or self.books} {options}")

    def command(self, folder, options="", books=None):
        terms = f"ACME --at {self.record_time} --from {PAYER} --out {folder} {options}"
        terms += "" if "--rate" in options else " --rate 1 --event Q1"
        return f"entitlements {terms} --postgres {books or self.books}"

    def rows(self, folder, pattern="claims-1*"):
        files = sorted((self.desk.network.folder / folder).glob(f"{pattern}.csv"))
        texts = [file.read_text() for file in files if "results" not in file.name]
        return [row for text in texts for row in csv.DictReader(text.splitlines())]

    def claims(self, folder, pattern="claims-1*"):
        """What each seller owes, by the name of its trade."""
        owed = Counter()
        names = {seller: name for name, (seller, _) in self.accounts.items()}
        for row in self.rows(folder, pattern):
            pays = row["kind"] == "deliver" or int(row["from"] or 0) in names
            seller = int(row["account"] or row["from" if pays else "to"])
            owed[names[seller]] += int(row["quantity"]) * (1 if pays else -1)
        return owed

    def pay(self, files, statuses=(0,), settles=True):
        for file in files:
            self.desk.run(f"submit {file}", statuses)
        for owed in self.desk.owed(due=True) if settles else []:
            if owed.trade and owed.trade.startswith(("CLAIM", "REPAY")):
                self.desk.send([t.Settle((t.Leg(owed.id, 0),))], VENUE)

    def holdings(self, asset):
        return {
            name: [self.desk.holdings(account).get(asset, 0) for account in pair]
            for name, pair in self.accounts.items()
        }


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres("jit=off")) as postgres:
        yield postgres


@contextlib.contextmanager
def open_company(folder, postgres, *options):
    with open_desk(folder, "--no-settler", *options) as desk:
        yield Company(desk, postgres)


@pytest.fixture
def company(tmp_path, postgres):
    with open_company(tmp_path, postgres) as company:
        yield company


@pytest.fixture(scope="module")
def market(tmp_path_factory, postgres):
    """Every case of the table has happened in it."""
    with open_company(tmp_path_factory.mktemp("network"), postgres) as company:
        desk, table = company.desk, cases()
        take_snapshots_often(desk)
        company.open(*(case["Case"] for case in table))
        company.record_time = None

        def happen(matched):
            for case in (case for case in table if case["Matched"] == matched):
                name, late = case["Case"], company.record_time
                dates = {"by R": late or 0, "after R": late + 1 if late else desk.date}
                date = None if case["To settle"] == "no date" else dates[case["To settle"]]
                if matched != "booked":
                    company.instruct(name, date, 1, *[2] * (matched != "never"))
                elif case["To settle"] == "by R":
                    company.book_and_wait_until_due(name)
                else:
                    desk.send([company.book(name, date)], VENUE)
                if (event := case["By the end of R"]) == "waived":
                    for member in 1, 2:
                        desk.run(f"waive {company.obligation(name).hex()} --member {member}")
                elif event:
                    leg = t.Leg(company.obligation(name), int(event.split()[0]))
                    desk.send([t.Settle((leg,))], VENUE)

        happen("before R")
        company.snapshot = snapshot(desk)
        company.ex_date = company.passed_time() + 1
        for matched in "on R", "booked", "never":
            happen(matched)
        company.record_time = company.passed_time()
        happen("after R")
        # What settles after the record time changes no claim.
        for name, part in ("Part", 0), ("Late", 30), ("Reverse", 0):
            desk.send([t.Settle((t.Leg(company.obligation(name), part),))], VENUE)
        company.export()
        yield company


def options_for(market, option, table):
    if option == "--ex-date":
        return f"--ex-date {market.ex_date}"
    return " ".join(f"{option} {market.trade_id(case['Case'])}" for case in table if option)


@pytest.mark.parametrize("option", sorted({case["Option"] for case in cases()}))
@pytest.mark.parametrize(
    ("kind", "each"), [("--rate 0.25 --event Q1", 25), ("--rate 2 --in ACME --event SPLIT", 2)]
)
def test_each_trade_has_the_claim_that_the_manual_gives(market, option, kind, each):
    table = [case for case in cases() if case["Option"] == option]
    folder = f"table-{each}{option}"
    market.desk.run(market.command(folder, f"{kind} {options_for(market, option, table)}"))
    claims = market.claims(folder)
    assert {case["Case"]: claims[case["Case"]] for case in table} == {
        case["Case"]: int(case["Claim"]) * each for case in table
    }


def test_parts_and_snapshots_give_the_same_claims(market):
    options = f"--ex-date {market.ex_date} --cum {market.obligation('Cum').hex()}"
    options += f" --ex {market.trade_id('Reverse')}"
    market.desk.run(market.command("whole", options))
    late = f"--snapshot {market.snapshot}"
    for place, part in enumerate(["--member 1", "--member 2", late, f"--member 2 {late}"]):
        market.export(books := market.postgres.create(), part)
        market.desk.run(market.command(f"part-{place}", options, books))
        assert market.rows(f"part-{place}", "claims-*") == market.rows("whole", "claims-*")
    hidden = market.command("hidden", f"--ex {market.trade_id('Part')}", books)
    assert "cannot tell how much had settled" in market.desk.complaint(hidden)


def test_options_that_name_nothing_or_contradict_are_refused(market):
    repo = market.trade_id("Repo")
    for options, complaint in [
        ("--cum Repo", "no obligation `Repo`"),
        ("--cum it's,{}", "no obligation"),
        (f"--cum {repo} --ex {market.obligation('Repo').hex()}", "both as --cum and as --ex"),
        (f"--ex-date {market.record_time + 2}", "after the record time"),
        ("--correct 2020-01-01", "within 30 days"),
    ]:
        assert complaint in market.desk.complaint(market.command("refused", options))
    assert not (market.desk.network.folder / "refused").exists()


def test_a_later_run_adds_late_matches_and_no_claim_is_paid_twice_or_earns_another(company):
    desk = company.desk
    company.open("FAIL", "LATE", "LATER")
    company.open("OWN", buyer=1)
    company.instruct("FAIL", 0, 1, 2)
    company.book_and_wait_until_due("OWN")
    for name in "LATE", "LATER":
        company.instruct(name, 0, 1)
    company.record_time = company.passed_time()
    desk.send([t.Issue(PAYER, company.share, 400)], ISSUER)

    def split(folder):
        company.export()
        return desk.json(company.command(folder, "--rate 1 --in ACME --event SPLIT"))["files"]

    company.instruct("LATE", 0, 2)
    company.pay(reversed(split("split")))
    first = company.rows("split")
    company.instruct("LATER", 0, 2)
    company.pay(files := split("split"))
    assert split("split") == files
    assert all(row in company.rows("split") for row in first)
    # The transfer's file is the same whenever it is worked out, and the ledger refuses the others.
    elsewhere = [file for file in split("elsewhere") if "-2" in file or "part" in file]
    assert company.rows("elsewhere", "claims-1") == company.rows("split", "claims-1")
    company.pay(elsewhere, [3])
    assert company.holdings(company.share) == {name: [100, 100] for name in company.accounts}


def test_a_dividend_of_release_0_4_1_is_corrected_once(tmp_path, postgres, monkeypatch):
    script = ROOT / "tests/old-network/build-old-release"
    if not (old := subprocess.check_output([script, "0.4.1"], text=True).strip()):
        pytest.skip("git does not have release 0.4.1")
    with open_company(tmp_path, postgres, "--protocol", "2") as company:
        desk = company.desk
        company.open("EX", "FAIL", "LATE", "REPO", "UNPAID")
        company.open("OWN", buyer=1)
        for name in "EX", "REPO", "UNPAID":
            company.instruct(name, desk.date, 1, 2)
        company.instruct("FAIL", 0, 1, 2)
        company.instruct("LATE", 0, 1)
        desk.send([company.book("OWN", desk.date)], VENUE)
        company.record_time = company.passed_time()
        company.instruct("LATE", 0, 2)
        with monkeypatch.context() as patch:
            patch.setattr(desks, "TALLYRUN", f"{old}/tallyrun")
            company.export()
            company.pay(desk.json(company.command("dividend"))["files"], settles=False)
        claims = [owed for owed in desk.owed(due=True) if owed.trade.startswith("CLAIM")]
        [unpaid] = [owed.id for owed in claims if owed.low.account == company.accounts["UNPAID"][0]]
        desk.send([t.Settle((t.Leg(owed.id, 0),)) for owed in claims if owed.id != unpaid], VENUE)

        company.export()
        repo = f"--cum {company.trade_id('REPO')}"
        assert "give --correct" in desk.complaint(company.command("dividend", repo))

        def correct(folder, date):
            company.export()
            return desk.json(company.command(folder, f"{repo} --correct {date}"))

        report = correct("dividend", desk.date)
        assert report["to_waive"] == [unpaid.hex()]
        wanted = {"EX": -100_00, "OWN": -100_00, "LATE": 100_00}
        assert company.claims("dividend", "corrections-1*") == wanted
        for member in 1, 2:
            desk.run(f"waive {unpaid.hex()} --member {member}")
        company.pay(report["files"])
        company.pay(correct("dividend", desk.date + 1)["files"])
        report = correct("elsewhere", desk.date + 2)
        assert (report["files"], report["to_waive"]) == ([], [])

        kept, passed_on = [1_100_00, 1_000_00], [1_000_00, 1_100_00]
        assert company.holdings(t.CASH) == {
            **dict.fromkeys(["EX", "OWN", "UNPAID"], kept),
            **dict.fromkeys(["FAIL", "LATE", "REPO"], passed_on),
        }
