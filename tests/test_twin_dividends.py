"""Two dividends with one record time and rate never share a claim, and none pays a claim twice."""

import contextlib
import csv
from dataclasses import replace

import pytest

import tallyrun as t
from desk import ISSUER, VENUE, open_desk
from devnet import eventually
from readers import Postgres, ask
from tallyrun._codec import U64, encode
from tallyrun._hashing import digest


class Company:
    """Member 3 has all its 1,000 shares, and owes them to member 2."""

    def __init__(self, desk, postgres):
        self.desk, self.postgres, self.books = desk, postgres, postgres.create()
        [self.share] = desk.send([t.CreateAsset(ISSUER, "ACME", 0)], ISSUER)[0].result.created
        self.buyer, self.seller = desk.empty_accounts(2, 3)
        desk.send([t.Issue(self.seller, self.share, 1_000)], ISSUER)
        self.sale = t.Book(self.seller, self.buyer, self.share, 1_000, t.CASH, 1, desk.date)
        self.time = desk.send([self.sale], VENUE)[0].proof.checkpoint.time
        eventually(lambda: desk.client.account(0).proof.checkpoint.time > self.time)
        desk.run(f"export --once --postgres {self.books}")

    def dividend(self, payer, folder, books=None):
        terms = f"ACME --at {self.time} --ex-date {self.time + 1} --rate 1 --from {payer}"
        return f"entitlements {terms} --out {folder} --postgres {books or self.books}"

    def pay(self, folder):
        for file in "payments", "claims-2", "claims-3":
            self.desk.run(f"submit {folder}/{file}.csv")
        [claim] = eventually(lambda: self.desk.owed(due=True))
        self.desk.send([t.Settle((t.Leg(claim.id, 0),))], VENUE)

    def cash(self):
        return [self.desk.holdings(it).get(t.CASH, 0) for it in (self.buyer, self.seller)]

    def claims(self, folder):
        with open(self.desk.network.folder / folder / "claims-2.csv") as file:
            return list(csv.DictReader(file))

    def change_machines(self):
        for file in (self.desk.network.folder / "tallyrun").iterdir():
            file.unlink()


@pytest.fixture
def company(tmp_path):
    with open_desk(tmp_path, "--no-settler") as desk, contextlib.closing(Postgres()) as postgres:
        yield Company(desk, postgres)


def test_a_second_dividend_needs_a_name_and_then_has_its_own_claims(company):
    desk = company.desk
    desk.run(f"{company.dividend(101, 'ordinary')} --same")
    for payer in 101, 104:
        assert "--event" in desk.complaint(company.dividend(payer, "special"))
    assert not (desk.network.folder / "special").exists()
    company.pay("ordinary")

    desk.run(f"export --once --postgres {company.books}")
    for payer in 101, 104:
        company.change_machines()
        special = company.dividend(payer, "special")
        assert "--event" in desk.complaint(special)
        assert "paid from account 101" in desk.complaint(f"{special} --event SPECIAL")
    desk.run(f"{company.dividend(101, 'special')} --event SPECIAL --another")
    company.pay("special")
    assert company.cash() == [2_000_00, 0]


def test_a_dividend_is_not_written_both_with_and_without_a_name(company):
    desk = company.desk
    named, unnamed = f"{company.dividend(101, 'named')} --event Q1", company.dividend(101, "plain")
    desk.run(f"{company.dividend(101, 'trial')} --event Q1")
    assert "with --event" in desk.complaint(unnamed)
    assert "written with --event Q1" in desk.complaint(f"{unnamed} --same")
    company.change_machines()
    desk.run(f"{unnamed} --same")
    assert "written without a name" in desk.complaint(named)
    company.pay("plain")
    desk.run(f"export --once --postgres {company.books}")
    company.change_machines()
    assert "paid from account 101 without a name" in desk.complaint(named)
    assert not (desk.network.folder / "named").exists()


def test_claims_without_a_name_keep_their_ids_and_are_paid_once(company):
    desk = company.desk
    desk.run(f"{company.dividend(101, 'first')} --same")
    company.pay("first")
    terms = b"".join(encode(it, U64) for it in (company.share, t.CASH, company.time, 100, 1))
    as_in_0_4_0 = digest("claim", digest("distribution", terms) + company.sale.net)
    assert company.claims("first")[0]["reference"] == f"CLAIM-{as_in_0_4_0.hex()[:24]}"

    own = company.postgres.create()
    desk.run(f"export --once --member 2 --postgres {own}")
    desk.run(f"export --once --postgres {company.books}")
    desk.run(company.dividend(101, "first"))
    desk.run(f"{company.dividend(101, 'checked', own)} --same")
    desk.run(f"{company.dividend(101, 'again')} --same")
    assert company.claims("checked") == company.claims("again") == company.claims("first")
    for member in 2, 3:
        desk.run(f"submit again/claims-{member}.csv", [3])
    assert (company.cash(), desk.owed(due=True)) == ([1_000_00, 0], [])


def test_the_export_shows_a_named_dividend_to_another_machine(company):
    desk = company.desk
    desk.run(f"{company.dividend(101, 'named')} --event Q1")
    company.pay("named")
    buyers = company.postgres.create()
    desk.run(f"export --once --member 2 --postgres {buyers}")
    desk.run(f"export --once --postgres {company.books}")
    for books in company.books, buyers:
        for options in "", "--same", "--event q1":
            company.change_machines()
            refusal = desk.complaint(f"{company.dividend(101, 'twice', books)} {options}")
            assert ("has been sent with an" if options else "with --event") in refusal
    assert not (desk.network.folder / "twice").exists()
    desk.run(f"{company.dividend(101, 'checked', buyers)} --event Q1")
    assert company.claims("checked") == company.claims("named")


def test_the_export_shows_a_dividend_by_its_last_claim_alone(company):
    desk = company.desk
    other = t.Book(*desk.empty_accounts(5, 4), company.share, 1_000, t.CASH, 1, desk.date)
    company.time = desk.send([other], VENUE)[0].proof.checkpoint.time
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > company.time)
    desk.run(f"export --once --postgres {company.books}")
    desk.run(f"{company.dividend(101, 'named')} --event Q1")
    desk.run(f"submit named/claims-{4 if other.net > company.sale.net else 2}.csv")
    desk.run(f"export --once --postgres {company.books}")
    company.change_machines()
    assert "has been sent with an" in desk.complaint(f"{company.dividend(101, 'twice')} --event q1")


def test_two_unpaid_dividends_from_two_machines_share_no_claim(company):
    desk = company.desk
    for payer, name in (101, "ordinary"), (104, "special"):
        for options in "", "--another":
            assert "--event" in desk.complaint(f"{company.dividend(payer, name)} {options}")
        assert not (desk.network.folder / name).exists()
        desk.run(f"{company.dividend(payer, name)} --event {name}")
        company.change_machines()
    [claim] = company.claims("ordinary")
    assert claim not in company.claims("special")


def test_the_search_for_claims_that_were_sent_reads_no_index_once_for_each(company):
    desk, books, count = company.desk, company.books, 10_000
    sales = [replace(company.sale, quantity=1, settle_at=desk.date + 1 + n) for n in range(count)]
    company.time = max(it.proof.checkpoint.time for it in desk.send(sales, VENUE))
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > company.time)
    for words in f"{company.dividend(101, 'one')} --event Q1", "submit one/claims-2.csv":
        desk.run(f"export --once --postgres {books}")
        ask(books, "ANALYZE")
        desk.run(words)
    desk.run(f"export --once --postgres {books}")
    ask(books, "ANALYZE")

    def entries_read():
        others = "backend_type = 'client backend' AND pid <> pg_backend_pid()"
        eventually(lambda: not ask(books, f"SELECT pid FROM pg_stat_activity WHERE {others}"))
        read = "SELECT sum(idx_tup_read) FROM pg_stat_user_indexes"
        return int(ask(books, f"{read} WHERE relname = 'written_transactions'"))

    before = entries_read()
    desk.run(f"{company.dividend(101, 'two')} --event Q1")
    assert entries_read() - before < 100 * count
