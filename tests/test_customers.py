"""Customers' accounts: opened and funded in bulk, and proven as they stood at a day's close."""

import csv
import json
import os
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pytest

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import BINARIES, ROOT, eventually

MEMBER = 7


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler", "--close-every", "2s") as desk:
        yield desk


def onboard(desk, count: int) -> dict[int, int]:
    """The cents of each new account."""
    folder = desk.network.folder
    rows = "".join(f"open_account,{MEMBER},C-{nth}\n" for nth in range(count))
    (folder / "open.csv").write_text(f"kind,member,reference\n{rows}")
    desk.run(f"submit open.csv {desk.key(MEMBER)}")
    with open(folder / "open.results.csv") as results:
        opened = {
            int(it["account"]): 1 + int(it["reference"][2:]) for it in csv.DictReader(results)
        }
    rows = "".join(f"issue,{account},id:0,{cents}\n" for account, cents in opened.items())
    (folder / "fund.csv").write_text(f"kind,to,asset,quantity\n{rows}")
    desk.run(f"submit fund.csv {desk.key(ISSUER)}")
    assert len(opened) == count
    return opened


def next_close(desk) -> int:
    """The last moment of the present period, once that is over."""
    now = desk.client.account(0).proof.checkpoint.time
    close = now - now % 2_000 + 1_999
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > close)
    return close


def cents_in(statement: dict, accounts) -> dict[int, int]:
    listed = (pair for it in statement["sets"] for pair in it["accounts"])
    cash = {int(id_): it["holdings"] for id_, it in listed if int(id_) in accounts}
    return {id_: int(holdings[0]["amount"]) for id_, holdings in cash.items()}


def change_the_validators(desk) -> None:
    desk.run("govern change-validators --remove 3 --allow-lower-f")
    desk.run("epoch --wait-for 1")


def test_the_page_works_word_for_word(desk):
    page = (ROOT / "docs/connect/customers.md").read_text()
    *steps, statement, renewal = re.findall(r"^```sh\n(.*?)^```$", page, re.M | re.S)
    folder = desk.network.folder
    variables = os.environ | {
        "PATH": f"{BINARIES.resolve()}:{os.environ['PATH']}",
        "TALLYRUN_NETWORK": str(folder),
        "XDG_STATE_HOME": str(folder),
        "TOMORROW": f"{datetime.now(UTC) + timedelta(days=1):%F}",
    }

    def follow(*blocks: str) -> str:
        command = ["bash", "-euo", "pipefail", "-c", "".join(blocks)]
        return subprocess.check_output(command, cwd=folder, env=variables, text=True)

    bank = desk.holdings(9)
    old, new = map(int, follow(*steps, "echo $ACCOUNT $NEW").split()[-2:])
    # A back office that has lost its place does it all again, up to the sweep.
    assert follow(*steps[:-1], "echo $ACCOUNT").split()[-1] == str(old)
    assert (desk.holdings(old), desk.holdings(new)) == ({}, {t.CASH: 500_00})
    assert desk.holdings(9) == bank
    assert desk.client.account(new + 1).account is None
    next_close(desk)
    assert "accounts of member 0 (member-0)" in follow(statement)
    assert "verified statements/latest.json" in follow(renewal)


def test_two_files_open_and_fund_accounts_once_even_without_their_journals(desk):
    opened = onboard(desk, 3_000)
    assert onboard(desk, 3_000) == opened
    for name, party in ("open", MEMBER), ("fund", ISSUER):
        (desk.network.folder / f"{name}.csv.journal").unlink()
        assert "recover" in desk.complaint(f"submit {name}.csv {desk.key(party)}")
        desk.run(f"recover {name}.csv {desk.key(party)}")
    assert onboard(desk, 3_000) == opened
    assert desk.client.account(max(opened) + 1).account is None
    close = next_close(desk)
    assert cents_in(desk.json(f"statement --member {MEMBER} --at {close}"), opened) == opened


def test_a_statement_is_of_one_past_height_and_outlasts_the_validators(desk):
    opened, folder = onboard(desk, 50), desk.network.folder
    first, last = min(opened), max(opened)
    close = next_close(desk)
    desk.send([t.Transfer(last, first, t.CASH, 7), t.OpenAccount(MEMBER)], MEMBER)
    (folder / "days/old").mkdir(parents=True)
    for name, holder in ("old/all", f"--member {MEMBER}"), ("one", f"--account {last}"):
        (folder / f"days/{name}.json").write_text(
            desk.run(f"statement {holder} --at {close} --json")
        )
    statement = json.loads((folder / "days/old/all.json").read_text())
    assert cents_in(statement, opened) == opened
    assert re.search(rf"{last} +{MEMBER} +USD +0.50 ", desk.run("verify days/one.json"))
    assert "there was no account" in desk.run(f"statement --account {last + 1} --at {close}")

    change_the_validators(desk)
    desk.run("verify days", [7])
    desk.run("verify --renew days")
    (folder / "epochs.json").write_text(desk.run("epoch --json"))
    for validator in range(3):
        desk.network.kill(validator)
    shutil.rmtree(folder / "tallyrun")
    assert "all 53 accounts" in desk.run("verify days/old/all.json --epochs epochs.json")

    true = (folder / "days/old/all.json").read_text()
    for forge in [
        lambda it: it["sets"][0]["accounts"][-1][1]["holdings"][0].update(amount="51"),
        lambda it: it["sets"][0]["accounts"].pop(),
        lambda it: it.update(sets=[]),
        lambda it: it["checkpoint"].update(time=it["checkpoint"]["time"] - 86_400_000),
        lambda it: it["assets"][0]["shown"][0]["asset"].update(decimals=0),
        lambda it: it.update(of={"member": 8}),
    ]:
        forge(false := json.loads(true))
        (folder / "false.json").write_text(json.dumps(false))
        assert "does not verify" in desk.complaint("verify false.json --epochs epochs.json")


def test_a_day_that_nobody_has_kept_is_refused_with_the_reason(desk):
    next_close(desk)
    assert "close" in desk.complaint("statement --account 1 --at 2020-01-01 --timeout 5s")


@pytest.mark.benchmark
def test_time_a_hundred_thousand_customers_between_continents(tmp_path):
    options = "--no-settler", "--close-every", "2s", "--delays", "continents"
    with open_desk(tmp_path, *options) as desk:
        began = time.monotonic()
        opened = onboard(desk, 100_000)
        print(f"opening and funding: {time.monotonic() - began:.1f} s")
        assert onboard(desk, 100_000) == opened
        close, began = next_close(desk), time.monotonic()
        text = desk.run(f"statement --member {MEMBER} --at {close} --json")
        print(f"the statement: {time.monotonic() - began:.1f} s, {len(text) / 1e6:.0f} MB")
        assert cents_in(json.loads(text), opened) == opened
        (tmp_path / "all.json").write_text(text)
        change_the_validators(desk)
        desk.run("verify --renew all.json")
        began = time.monotonic()
        assert "all 100003 accounts" in desk.run("verify all.json")
        print(f"verifying it: {time.monotonic() - began:.1f} s")
