"""Runs each command and file in the guides for members, and in the ledger's reference.

A test fails if its page has an example that it does not run.
"""

import contextlib
import csv
import json
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import readers
from devnet import ROOT, Devnet, eventually
from guide import Guide
from hsm import PIN

Opener = Callable[[str], Guide]
KEYS = {"alder": 0, "seller": 0, "agent": 0, "birch": 1, "buyer": 1}
BROKERS = {"alder": "member-0", "birch": "member-1"}


@pytest.fixture
def open_guide(tmp_path: Path) -> Iterator[Opener]:
    """The pages replace keys and suspend parties, so each has a network of its own."""
    opened: list[Guide] = []

    def open_page(page: str) -> Guide:
        guide = Guide(f"docs/{page}.md", tmp_path)
        for name, party in KEYS.items():
            guide.shell(f"tallyrun keys new {name}.key --development {party}")
        opened.append(guide)
        return guide

    # The next account to be opened is then the 900 of the examples.
    with Devnet(tmp_path / "devnet", "--accounts", "900", "--no-settler"):
        yield open_page
    assert [example for guide in opened for example in guide.left_out()] == []


@pytest.fixture
def database() -> Iterator[str]:
    with contextlib.closing(readers.Postgres()) as postgres:
        yield postgres.create()


def create(guide: Guide, symbol: str, decimals: int = 0) -> None:
    guide.shell(f"tallyrun upkeep create-asset {symbol} --issuer 101 --decimals {decimals}")


def issue(guide: Guide, symbol: str, amount: int, to: int) -> None:
    create(guide, symbol)
    guide.shell(f"tallyrun upkeep issue {amount} {symbol} --to {to}")


def results(guide: Guide, name: str) -> list[str]:
    with open(guide.folder / f"{name}.results.csv") as file:
        return [row["result"] for row in csv.DictReader(file)]


def digest_after(word: str, printed: str) -> str:
    found = re.search(rf"{word}\W+([0-9a-f]{{64}})", printed)
    assert found, printed
    return found[1]


def test_submitting_trades(open_guide: Opener) -> None:
    guide = open_guide("connect/integrating")
    first = guide.run("tallyrun instruct deliver")
    assert "pending" in first
    guide.words["INSTRUCTION_ID"] = digest_after("instruction", first)
    assert "TRD-0001@" in guide.run("tallyrun instructions")
    assert "settled" in guide.run("tallyrun instruct receive")
    assert "settled" in guide.run("tallyrun ending")
    # The trade has settled, so this comes too late.
    assert "unknown_instruction" in guide.run("tallyrun cancel", status=3)

    for command in "trade", "transfer", "sweep":
        assert "settled" in guide.run(f"tallyrun {command}")
    assert " 20 S101" in guide.run("tallyrun account")
    assert "new id 900" in guide.run("tallyrun upkeep open-account")

    issue(guide, "ACME", 10, to=0)
    guide.words["BUYERS_PUBLIC_KEY"] = "$(tallyrun keys show buyer.key)"
    guide.run("tallyrun trade")
    guide.words["ID"] = digest_after("draft", guide.run("tallyrun sign", status=6))
    assert "settled" in guide.run("tallyrun sign")

    guide.run("tallyrun transfer")
    assert "verified" in guide.run("tallyrun verify")


def test_bulk_files(open_guide: Opener) -> None:
    guide = open_guide("connect/files")
    guide.save("day.csv", "kind,from,to")
    guide.run_quoted("submit day.csv")
    assert results(guide, "day") == ["settled"] * 4
    guide.run("tallyrun submit day.csv --status")
    guide.run("tallyrun submit day.csv --again")
    (guide.folder / "day.csv.journal").unlink()
    guide.run_quoted("recover day.csv")
    guide.shell("tallyrun submit day.csv")
    assert " 10 S101" in guide.shell("tallyrun account 101")

    guide.shell(
        "tallyrun instruct deliver 1 S101 --cash 1.00 --account 100 --counterparty 1"
        " --trade TRD-0001@1803902400000"
    )
    guide.save("instructions.csv", "kind,member,account")
    guide.shell("tallyrun submit instructions.csv")
    assert results(guide, "instructions") == ["pending", "pending", "settled"]


def match(guide: Guide, trade: str, terms: str) -> str:
    """Alder sells to birch. Returns the id of the obligation."""
    for side, account, other in ("deliver", 100, 1), ("receive", 101, 0):
        guide.shell(
            f"tallyrun instruct {side} {terms} --account {account} --counterparty {other}"
            f" --trade {trade}@1803945600000"
        )
    listed = json.loads(guide.shell("tallyrun obligations 0 --json 2>/dev/null"))["obligations"]
    [found] = [it for it in listed if (it["obligation"]["trade"] or "").startswith(f"{trade}@")]
    return found["obligation"]["id"]


def admit(guide: Guide, name: str, role: str, party: int) -> None:
    guide.shell(f"tallyrun keys new {name}.key --development {party}")
    proof = f"$(tallyrun keys prove {name}.key --admission {role})"
    assert f"new id {party}" in guide.shell(f"tallyrun govern admit-party {name} {role} {proof}")


def test_clearing(open_guide: Opener) -> None:
    guide = open_guide("connect/clearing")
    guide.words |= BROKERS | {"41": "0"}
    issue(guide, "ACME", 2_000, to=100)
    create(guide, "EUR", decimals=2)
    admit(guide, "house", "member", 102)
    admit(guide, "house-settler", "venue", 103)

    assert "pending" in guide.run("tallyrun instruct")
    guide.shell(
        "tallyrun instruct receive 1000 ACME --cash 420000.00 --settle-on 2027-03-02"
        " --account 101 --counterparty alder --trade T-7@1803945600000"
    )
    assert "T-7@" not in guide.run("tallyrun obligations alder --due")
    assert "420000.00 USD" in guide.run("tallyrun obligations alder --funding")
    with guide.running("tallyrun notices") as notices:
        assert any("T-7@" in line for line in notices.stdout)

    guide.run("tallyrun upkeep grant-mandate")
    guide.run("tallyrun upkeep appoint")
    # Birch's settler would have to sign too, so birch dismisses the one that the devnet gave it.
    guide.shell("tallyrun upkeep appoint --member birch --venue 100")
    due = match(guide, "DUE", f"5 ACME --cash 5.00 --settle-on {time.time_ns() // 10**6}")
    with guide.running("tallyrun settler"):
        assert "settled" in guide.shell(f"tallyrun ending {due} --member alder --timeout 120s")

    guide.words["ID"] = match(guide, "ENDS", "450 ACME --cash 189000.00 --settle-on 2027-03-02")
    assert "pending" in guide.run("tallyrun waive")
    guide.shell("tallyrun waive ID --member alder --withdraw")
    guide.save("buy-out.csv", "kind,from,to,member,obligation")
    guide.shell("tallyrun submit buy-out.csv")
    assert results(guide, "buy-out") == ["settled", "pending", "settled"]
    guide.save("repo.csv", "kind,from,to,member,account")
    guide.shell("tallyrun submit repo.csv")
    assert results(guide, "repo") == ["settled", "pending", "matched"]

    assert "new id 900" in guide.shell("tallyrun upkeep open-account house")
    guide.save("bands.csv", "asset,bid,ask")
    for command in "prices bands.csv", "line --member", "pledge ":
        guide.run_quoted(command)
    guide.shell("tallyrun pledge 100.00 USD --account 101 --creditor house")
    guide.save("booked.csv", "kind,from,to,asset")
    guide.shell("tallyrun submit booked.csv --key alder.key --key birch.key --key house.key")
    assert results(guide, "booked") == ["matched"] * 2
    assert "margin calls: 0" in guide.run_quoted("cover house")
    guide.run_quoted("govern close-out")
    guide.run_quoted("close-out --member")
    assert "250000.00 USD" in guide.shell("tallyrun account 900")


def just_before_the_last_block(database: str) -> str:
    query = "SELECT (extract(epoch FROM block_time) * 1000)::bigint - 1 FROM progress"
    return readers.ask(database, query)


def test_dividends(open_guide: Opener, database: str) -> None:
    guide = open_guide("connect/dividends")
    guide.variables["DB"] = database
    guide.shell("tallyrun upkeep open-account 0; tallyrun transfer 500.00 USD --from 0 --to 900")
    issue(guide, "ACME", 1_000, to=101)
    guide.shell('tallyrun transfer 1 USD --from 0 --to 1; tallyrun export --postgres "$DB" --once')
    guide.words["2027-03-01"] = just_before_the_last_block(database)
    guide.run("tallyrun entitlements")
    guide.run("tallyrun submit")
    assert "1000245.00 USD" in guide.shell("tallyrun account 101")


def test_iso_20022(open_guide: Opener, database: str) -> None:
    guide = open_guide("connect/iso20022")
    guide.variables["books"] = database
    guide.words |= BROKERS
    issue(guide, "US0378331005", 1_000, to=100)
    (guide.folder / "in").mkdir()
    sample = (ROOT / "crates/iso20022/samples/sese.023.xml").read_text()
    guide.write("in/sale.xml", sample)
    guide.run("tallyrun submit")
    assert results(guide, "in") == ["pending"]
    guide.run("tallyrun export")
    guide.run("tallyrun iso advices")
    [advice] = guide.folder.glob("out/*.sese.024.xml")
    assert "CMIS" in advice.read_text()
    guide.words["2027-03-02"] = just_before_the_last_block(database)
    guide.run("tallyrun iso statements")
    del guide.words["2027-03-02"]
    assert any("US0378331005" in it.read_text() for it in guide.folder.glob("out/*.semt.002.xml"))

    for symbol, decimals in ("AAPL", 0), ("BUND32", 2), ("CHF", 2):
        create(guide, symbol, decimals)
    guide.save("names.csv", "kind,name,ledger")
    guide.write("in/named.xml", named(sample))
    guide.shell("rm in/sale.xml; tallyrun submit in --names names.csv --key alder.key")
    assert "1000 AAPL" in guide.shell("tallyrun instructions alder")


def named(sample: str) -> str:
    """Another instruction, in the names of the page's table."""
    party = sample.replace("<NmAndAdr><Nm>birch</Nm></NmAndAdr>", "<AnyBIC>DEUTDEFFXXX</AnyBIC>")
    return party.replace("A-1", "A-2").replace("<Id>100<", "<Id>SAFE-0042<")


def test_keys_in_an_hsm(open_guide: Opener) -> None:
    guide = open_guide("connect/hsm")
    (guide.folder / "tokens").mkdir()
    guide.write("softhsm.conf", f"directories.tokendir = {guide.folder}/tokens\n")
    guide.write("pin", f"{PIN}\n")
    guide.write("day.csv", "kind,from,to,asset,quantity\ntransfer,107,100,USD,1.00\n")
    guide.variables["SOFTHSM2_CONF"] = str(guide.folder / "softhsm.conf")
    guide.words["/run/secrets/pin"] = str(guide.folder / "pin")
    guide.shell("rm alder.key; tallyrun keys new alder.key --development 7")
    steps = [
        guide.take("export "),
        guide.take("key="),
        # These two would ask for the PINs at a terminal.
        f"{guide.take('softhsm2-util')} --pin {PIN} --so-pin 314159",
        f"{guide.take('pkcs11-tool')} --pin {PIN}",
        guide.take("tallyrun upkeep rotate-key"),
        guide.take("tallyrun submit"),
    ]
    guide.shell("\n".join(steps))
    assert results(guide, "day") == ["settled"]


def test_the_export(open_guide: Opener, database: str) -> None:
    guide = open_guide("connect/export")
    guide.words["postgresql://user@localhost/books"] = database
    with guide.running("tallyrun export"):
        guide.shell("tallyrun transfer 1 USD --from 0 --to 1")
        eventually(lambda: readers.ask(database, "SELECT to_regclass('transactions')"))
        query = "SELECT outcome FROM transactions WHERE kind = 'transfer'"
        assert eventually(lambda: readers.ask(database, query)) == "settled"


def test_the_ledgers_reference(open_guide: Opener) -> None:
    guide = open_guide("reference/ledger")
    assert "settled" in guide.run("tallyrun upkeep grant-mandate")

    guide.shell("tallyrun keys new party.key --development 7")
    for command in "keys new", "upkeep set-recovery-key", "keys new", "upkeep rotate-key":
        guide.run(f"tallyrun {command}")
    guide.shell("tallyrun transfer 1 USD --from 107 --to 100 --key next.key")

    added = ""
    for name in "chair", "clerk":
        guide.shell(f"tallyrun keys new {name}.key")
        added += f" --add $(tallyrun keys prove {name}.key --governor)"
    guide.shell(f"tallyrun govern change-governors {added} --threshold 2")
    assert "new id 0" in guide.run("tallyrun govern suspend")
    assert "suspend" in guide.run("tallyrun motions")
    assert "settled" in guide.run("tallyrun govern suspend")
