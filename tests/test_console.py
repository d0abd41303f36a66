"""The console in headless Chromium. Set SCREENSHOTS to a folder to see what the tests saw."""

import os
import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

import tallyrun as t
from devnet import BINARIES, TALLYRUN, Devnet, eventually


@pytest.fixture
def busy_network(tmp_path):
    with Devnet(tmp_path, "--load", "2000", "--delays", "continents-half") as network:
        yield network


def expect_diagnosis(page: Page, title: str | re.Pattern, level: str) -> None:
    expect(page.locator(f"#diagnosis[data-level={level}] strong")).to_have_text(title)
    if folder := os.environ.get("SCREENSHOTS"):
        name = page.locator("#diagnosis strong").inner_text()
        page.screenshot(path=Path(folder) / f"{name}.png", full_page=True)


def look_up(page: Page, kind: str, what: object):
    page.get_by_label("What to look up").select_option(kind)
    page.get_by_label("Id or height").fill(str(what))
    page.get_by_role("button", name="Look up").click()
    return page.locator("#found")


def test_a_trade_appears_and_can_be_looked_up(network, page):
    page.goto(network.urls[1])
    with t.BlockingClient(t.Client(network.genesis, network.urls)) as client:
        keys = [t.SecretKey.development(party) for party in (0, 100)]
        entries = [t.Trade(100, 201, 101, 10, 523_05), t.Transfer(100, 201, t.CASH, 2**64 - 1)]
        envelope = client.sign(entries, keys)
        height = client.submit(envelope).height

    trade = re.compile(r"10 S101 for 523\.05 USD.*100 → 201\s*settled")
    expect(page.locator("#latest")).to_contain_text(trade)
    expect(page.locator("#latest")).to_contain_text("184,467,440,737,095,516.15 USD")
    expect(look_up(page, "account", 201)).to_contain_text("999,476.95 USD")
    expect(look_up(page, "block", height)).to_contain_text("2 transactions in 1 envelope")
    expect(look_up(page, "account", 10**9)).to_contain_text("no such account")
    expect(look_up(page, "account", "<b>")).to_contain_text("is a whole number")
    expect(look_up(page, "envelope", envelope.id.hex())).to_contain_text(trade)
    expect_diagnosis(page, "Healthy", "good")


def test_a_members_instructions_holds_and_mandates_can_be_looked_up(network, page):
    page.goto(network.urls[1])
    trade = f"<b>T-1@{int(time.time()) + 3_600}000"
    sale = t.Instruction(0, t.Side.DELIVER, 100, 1, 101, 10, 523_00, trade, 2**64 - 1, hold=True)
    grant = t.GrantMandate(0, 100, t.MandateLimits(cash_per_day=5_000_00))
    with t.BlockingClient(t.Client(network.genesis, network.urls)) as client:
        key = [t.SecretKey.development(0)]
        client.submit(client.sign([t.Entry("ALD/7", False, sale), grant], key))

        listed = re.compile(r"deliver 10 S101 for 523\.00 USD.*<b>T-1@\d+, hold")
        expect(page.locator("#latest")).to_contain_text(listed)
        expect(look_up(page, "account", 100)).to_contain_text(re.compile(r"1,000 S101\s*10 S101"))
        expect(look_up(page, "member", 1)).to_contain_text(re.compile(r"for it.*deliver.*ALD/7"))
        expect(look_up(page, "member", 7)).to_contain_text("member-7")
        expect(look_up(page, "account", 107)).to_contain_text("member-7")
        expect(look_up(page, "member", 0)).to_contain_text("0.00 USD of 5,000.00 USD today")
        if folder := os.environ.get("SCREENSHOTS"):
            page.screenshot(path=Path(folder) / "Member.png", full_page=True)
        height = client.submit(client.sign([sale.cancellation], key)).height
    expect(look_up(page, "block", height)).to_contain_text(re.compile(r"ended.*ALD/7.*cancelled"))


def test_a_dead_leader_is_obvious_and_so_is_a_lost_quorum(busy_network, page):
    page.goto(busy_network.urls[0])
    expect(page.locator("#throughput output")).to_have_text(re.compile(r"^\d,\d{3}"))
    expect(page.locator("#latency output")).to_have_text(re.compile(r"\d m?s"))
    expect(page.locator("#diagnosis strong")).to_have_text("Healthy")

    busy_network.kill(2)
    expect(page.locator("#validators [data-level=bad]")).to_contain_text(["validator-2"])
    expect(page.locator("#links tr").nth(1)).to_contain_text(re.compile("validator-2.*firewall"))
    expect(page.locator("#links tr").nth(2)).to_contain_text(re.compile(r"\d+ ms.*up"))
    expect(page.locator("#standings")).to_contain_text(re.compile(r"validator-2\s*skipped\s*The "))
    expect_diagnosis(page, "validator-2 is down", "bad")
    busy_network.kill(3)
    expect_diagnosis(page, "No quorum", "bad")
    expect(page.locator("#timeouts")).to_contain_text(
        re.compile(r"validator-\d(This validator voted|No proposal|More than f others)")
    )
    busy_network.start(2)
    busy_network.start(3)
    expect(page.locator("#diagnosis strong")).to_have_text("Healthy")
    busy_network.kill(0)
    expect_diagnosis(page, "This validator is not answering", "bad")


def test_a_suspect_is_named_with_what_it_did(network, page):
    page.goto(network.urls[0])
    expect(page.locator("#diagnosis strong")).to_have_text("Healthy")
    expect(page.locator("#standings [data-level=bad]")).to_have_count(0)

    network.kill(3)
    network.start_in_lab(3, "--liar", "bad-signer", "--gang", "3")
    # Some of its forged certificates are of view 0, and it is named for whichever lie comes first.
    offence = r"\w+ that does not verify|message of a shape that the protocol never gives one"
    suspicion = re.compile(rf"validator-3\s*suspect\s*It sent a ({offence})")
    expect(page.locator("#standings")).to_contain_text(suspicion)
    expect_diagnosis(page, re.compile("^validator-3 is suspect"), "bad")


def test_the_roster_shows_its_seats_its_lease_and_its_evictions(
    network: Devnet, page: Page
) -> None:
    page.goto(network.urls[0])
    expect_diagnosis(page, "Healthy", "good")
    assert network.get(0, "/v1/roster") is None
    expect(page.locator("#roster")).to_be_hidden()

    # Four validators have no roster, so this answer is made up.
    eviction = {"view": 7, "leader": 2, "reason": "verdict", "time": 0}
    roster = {
        "seats": [0, 1, 3],
        "lease": 20,
        "lapsed": True,
        "standstill_blocks": 4_096,
        "overdue": "lane",
    }
    page.route("**/v1/roster", lambda route: route.fulfill(json=roster | {"evictions": [eviction]}))
    for words in [
        "validator-0, validator-1, validator-3",
        "has lapsed",
        "4,096 more blocks",
        "have been left out",
    ]:
        expect(page.locator("#seats")).to_contain_text(words)
    expect(page.locator("#evictions")).to_contain_text(
        "validator-2A majority found its views too slow."
    )


def test_a_slow_leader_is_named_with_its_share_of_the_waiting(network, page):
    page.goto(network.urls[0])
    expect(page.locator("#leaders")).to_contain_text(re.compile(r"validator-\d.*%.*% *\d+ ms"))

    # A lone liar that stalls its views soon misses one and is skipped, so this answer is altered.
    validators = network.get(0, "/v1/validators")
    for seat, waited_ms in zip(validators, [2_000, 3_000, 13_000, 2_000], strict=True):
        seat["recently"] = {"views": 10, "waited_ms": waited_ms}
    page.route("**/v1/validators", lambda route: route.fulfill(json=validators))
    expect(page.locator("#leaders tr").nth(1)).to_have_text("validator-225.0%65.0%1,300 msslow")
    expect(page.locator("#leaders [data-level]")).to_have_count(1)
    expect_diagnosis(page, "Healthy", "good")


def test_a_validator_in_doubt_shows_the_command_that_ends_it(network, page):
    for validator in range(4):
        network.kill(validator)
    site = network.folder / "validator-0"
    shutil.copytree((site / "data").rename(site / "original"), site / "data")
    network.start(0)
    page.goto(network.urls[0])
    expect_diagnosis(page, "In doubt", "bad")
    words = re.search(r"`tallyrun (.*)`", page.locator("#diagnosis span").inner_text()).group(1)
    subprocess.run([TALLYRUN, *shlex.split(words)], check=True, cwd="/")
    expect_diagnosis(page, "No quorum", "bad")


def test_a_stall_is_shown_with_its_age_and_with_those_who_are_catching_up(network, page):
    """No validator can be held halfway through its catching up, so that answer is altered."""
    network.kill(2)
    network.kill(3)
    eventually(lambda: time.time() - network.get(0, "/v1/status")["time"] / 1000 > 6)
    validators = [seat | {"connected": True} for seat in network.get(0, "/v1/validators")]
    for seat in validators[2:]:
        seat |= {"active": True, "catching_up": True}
    page.route("**/v1/validators", lambda route: route.fulfill(json=validators))
    page.goto(network.urls[0])
    expect_diagnosis(page, "Stalled", "bad")
    detail = page.locator("#diagnosis span").inner_text()
    assert "validator-2 and validator-3 are catching up" in detail
    assert int(re.search(r"(\d+) s old", detail).group(1)) >= 8
    expect(page.locator("#quorum")).to_contain_text("2 of 4 up")


def test_a_backlog_is_obvious(busy_network, page):
    busy_network.kill(0)
    order = busy_network.start_in_lab(0, admission={"max_lag_work": 500_000})
    page.goto(busy_network.urls[0])
    expect(page.locator("#diagnosis strong")).to_have_text("Healthy")

    order(max_rate=100)
    expect(page.locator("#committed[data-level=bad]")).to_contain_text("awaiting execution")
    expect_diagnosis(page, "Backlog", "bad")
    order()
    expect(page.locator("#diagnosis strong")).to_have_text("Healthy")


def test_a_restricted_ledger_opens_with_a_read_pass(network, page):
    network.kill(0)
    network.start(0, api={"readers": "parties"})
    page.goto(network.urls[0])
    expect(page.locator("#diagnosis strong")).to_have_text("Healthy")
    expect(look_up(page, "account", 201)).to_contain_text("Only admitted parties")
    expect(page.locator("#latest")).to_contain_text("Only admitted parties")
    assert page.locator(".card:has(#pass)").inner_text().count("Only admitted parties") == 1

    key = network.folder / "validator-0/validator.key"
    read_pass = subprocess.check_output([TALLYRUN, "pass", key, "--network", network.folder])
    page.get_by_label("Read pass").fill(read_pass.decode().strip())
    page.get_by_role("button", name="Unlock").click()
    expect(page.locator("#found")).to_contain_text("1,000,000.00 USD")
    expect(page.locator("#latest")).to_contain_text("settled")


def test_it_shows_who_runs_which_release_and_who_is_not_ready_for_the_next(network, page):
    page.goto(network.urls[0])
    versions = page.locator("#versions")
    expect(versions).to_contain_text(re.compile("4 validators.*No validator has declared"))
    for validator in [1, 2, 3]:
        network.kill(validator)
        network.start(validator, BINARIES / "tallyrun-next")
        network.wait_until_healthy(validator)
    expect(versions).to_contain_text(re.compile(r"\+next\s*4\s*3 validators"))
    expect(versions.locator("[data-level=bad]")).to_contain_text(
        "protocol 4: validator-0. A quorum"
    )
    assert "tallyrun_upgrade_due 1" in network.text(0, "/metrics")
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=Path(folder) / "Versions.png", full_page=True)
