"""A page that stays open claims nothing that has since become false."""

import json
import os
import shutil
import signal
import subprocess
import time
from urllib.parse import quote
from urllib.request import Request, urlopen

import pytest
from playwright.sync_api import expect

import tallyrun as t
from desk import VENUE, in_seconds, open_desk
from devnet import PATIENCE, eventually
from test_console import expect_diagnosis, look_up
from test_console_answers import DAY, match, settle
from test_member_page import rows


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path / "network", "--no-settler") as desk:
        yield desk


@pytest.fixture
def browser(tmp_path):
    """Playwright keeps each tab that it drives visible, so this uses the API of Chromium."""
    profile = tmp_path / "profile"
    options = ["--headless", "--no-sandbox", "--disable-background-networking", "--no-first-run"]
    options += ["--remote-debugging-port=0", f"--user-data-dir={profile}", "about:blank"]
    with subprocess.Popen([shutil.which("chromium"), *options]) as process:

        def order(path: str) -> str:
            request = Request(f"http://127.0.0.1:{port}/json/{path}", method="PUT")
            with urlopen(request, timeout=PATIENCE) as answer:
                return answer.read().decode()

        try:
            file = profile / "DevToolsActivePort"
            port, *_ = eventually(lambda: file.exists() and file.read_text().split())
            yield order
        finally:
            process.terminate()


@pytest.mark.parametrize(
    ("address", "claim"), [("", "Healthy"), ("member.html?member=7", "member-7: no fails")]
)
def test_a_hidden_tab_claims_nothing_and_tells_of_an_outage_once_it_is_shown(
    desk, browser, address, claim
):
    url = quote(f"{desk.network.urls[0]}/{address}", safe="")
    tab, titles = json.loads(browser(f"new?{url}"))["id"], set()

    def has_title(title: str) -> bool:
        [now] = [listed["title"] for listed in json.loads(browser("list")) if listed["id"] == tab]
        titles.add(now.removesuffix(" · Tallyrun"))
        return now == f"{title} · Tallyrun"

    eventually(lambda: has_title(claim))
    browser("new?about:blank")
    eventually(lambda: has_title("Paused"))
    titles.clear()
    desk.network.kill(0)
    browser(f"activate/{tab}")
    eventually(lambda: has_title("This validator is not answering"))
    assert titles <= {"Paused", "This validator is not answering"}


def test_at_the_turn_of_the_day_tomorrows_trades_become_todays(desk, page):
    """The page's own clock stands still, as if it were in a long pause between two readings."""
    midnight = (in_seconds(2 * DAY) // (DAY * 1000)) * DAY * 1000
    ours, theirs = desk.empty_accounts(7, 8)
    height = desk.send([t.Book(ours, theirs, 5, 3, t.CASH, 100, midnight + 1)], VENUE)[0].height
    desk.network.get(0, f"/v1/parties?min_height={height}")
    status = desk.network.get(0, "/v1/status") | {"time": midnight - 1}
    status["health"] = {"healthy": True, "reason": None}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.clock.set_fixed_time(time.time())
    page.goto(f"{desk.network.urls[0]}/member.html?member=7")
    expect(rows(page, "later")).to_have_count(1)
    expect(page.locator("#diagnosis")).to_contain_text("0 still to settle today")
    expect(rows(page, "funding")).to_have_count(0)

    status["time"] = midnight
    expect(rows(page, "today")).to_have_count(1)
    expect(rows(page, "later")).to_have_count(0)
    expect(page.locator("#funding [data-level]")).to_have_text(["3 S5"])
    expect(page.locator("#diagnosis")).to_contain_text("1 position to fund. 1 still to settle")


@pytest.mark.parametrize("is_members", [True, False], ids=["member", "operator"])
def test_all_is_dropped_when_the_address_serves_another_network(desk, tmp_path, page, is_members):
    def settle_a_trade(desk, name):
        match(desk, (7, 107), (8, 108), name, 1, 1, 0)
        desk.fund({(107, 5): 1})
        return settle(desk, 7)

    place = page.locator("#lately" if is_members else "#found")
    height, url = settle_a_trade(desk, "OLD"), desk.network.urls[0]
    page.goto(f"{url}/member.html?member=7" if is_members else f"{url}/#block/{height}")
    expect(place).to_contain_text("OLD@")
    with open_desk(tmp_path / "new", "--no-settler") as anew:
        settle_a_trade(anew, "NEW")
        for network in desk.network, anew.network:
            network.kill(0)
        anew.network.urls[0] = url
        anew.network.start(0, api={"listen": url.removeprefix("http://")})
        expect(place).to_contain_text("NEW@" if is_members else "Holds")
        expect(page.locator("main")).not_to_contain_text("OLD@")


def test_a_validator_that_is_starting_or_paused_is_called_so(desk, page):
    for validator in range(4):
        desk.network.kill(validator)
    desk.network.start(0)
    page.goto(f"{desk.network.urls[0]}/member.html?member=7")
    expect_diagnosis(page, "This validator is starting", "warning")
    page.goto(desk.network.urls[0])
    expect(found := look_up(page, "account", 7)).to_contain_text("This validator is starting")

    os.kill(desk.network.pids[0], signal.SIGSTOP)
    try:
        silence = "This validator is not answering. No answer came within 4 s."
        expect(found).to_contain_text(silence)
        expect_diagnosis(page, "This validator is not answering", "bad")
    finally:
        os.kill(desk.network.pids[0], signal.SIGCONT)
