"""A member's page in headless Chromium. Set SCREENSHOTS to a folder to see what the tests saw."""

import os
import re
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

import tallyrun as t
from desk import ISSUER, VENUE, Desk, in_seconds, open_desk

ISIN = "DE0007164600"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network")) as desk:
        yield desk


def screenshot(page: Page, name: str) -> None:
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=Path(folder) / f"{name}.png", full_page=True)


def rows(page: Page, section: str):
    return page.locator(f"#{section} tr:has(td)")


def sides(desk: Desk, seller, buyer, asset: int, name: str, date: int) -> list[t.Entry]:
    """Of 10 units for 523.00 USD. Each party is a member with its account."""
    terms = (asset, 10, 523_00, f"{name}@{desk.date}", desk.date)
    both = [(seller, t.Side.DELIVER, buyer), (buyer, t.Side.RECEIVE, seller)]
    return [
        t.Entry(
            reference=f"<i>{member}/{name[::-1]}",
            linked=False,
            transaction=t.Instruction(member, side, account, other, *terms).dated(date),
        )
        for (member, account), side, (other, _) in both
    ]


def test_a_fail_is_found_by_its_reference_and_shows_its_reason_until_it_is_funded(desk, page):
    members = (10, 11, 12, 13)
    we, poor, rich, frozen = zip(members, desk.empty_accounts(*members), strict=True)
    [share] = desk.send([t.CreateAsset(ISSUER, ISIN, 0)], ISSUER)[0].result.created
    desk.fund({(we[1], 5): 25, (rich[1], t.CASH): 10**6, (frozen[1], t.CASH): 10**6})
    entries = [
        *sides(desk, we, poor, 5, "ALPHA", in_seconds(0)),
        *sides(desk, we, rich, share, "BRAVO", in_seconds(0)),
        *sides(desk, frozen, we, 6, "CHARLIE", in_seconds(0)),
        *sides(desk, we, rich, 7, "DELTA", in_seconds(2 * 86_400)),
        sides(desk, rich, we, 8, "ECHO", in_seconds(0))[0],
        t.Freeze(frozen[1]),
    ]
    desk.send(entries, *members)

    page.goto(desk.network.urls[0])
    page.get_by_role("link", name="For members").click()
    expect(page.locator("#diagnosis strong")).to_have_text("Choose a member")
    page.get_by_label("Member").select_option("member-10")
    expect(page.locator("#diagnosis strong")).to_have_text("member-10: 3 fails")
    listed = desk.json("obligations member-10 --due")["obligations"]
    reasons = [reason["text"] for fail in listed for reason in fail["reasons"]]
    assert len(reasons) == 5
    expect(page.locator("#fails [data-level]")).to_have_text(reasons)
    expect(page.locator("#funding [data-level]")).to_have_text([f"10 {ISIN}"])
    expect(rows(page, "positions")).to_have_text([re.compile("25 S5.*25 S5")])
    expect(rows(page, "later")).to_have_text([re.compile(r"DELTA.*10 S7523\.00 USD")])
    expect(rows(page, "unmatched")).to_have_text([re.compile("523.00 USD10 S8.*waits for us")])
    screenshot(page, "Member's page")

    search = page.get_by_label("Search")
    for words, reason in [
        ("<i>10/ahpla", "counterparty lacks cash"),
        (ISIN, "we lack securities"),
        (f"ALPHA@{desk.date}", "counterparty lacks cash"),
        ("member-12", "we lack securities"),
        ("11/AHPLA", "counterparty lacks cash"),
        (listed[1]["obligation"]["id"], "we lack securities"),
    ]:
        search.fill(words)
        expect(page.locator("#fails [data-level]")).to_have_text([reason])
    search.fill("no such thing")
    expect(page.locator("#fails")).to_contain_text("Nothing matches")
    search.fill("10/OVARB")
    page.reload()
    expect(rows(page, "fails")).to_have_text([re.compile("^<i>10/OVARB")])
    page.set_viewport_size({"width": 420, "height": 800})
    screenshot(page, "Member's search on a phone")
    assert page.evaluate("document.documentElement.scrollWidth") == 420

    desk.send([t.Issue(we[1], share, 10)], ISSUER)
    expect(rows(page, "fails")).to_have_count(0)
    expect(rows(page, "lately")).to_have_text([re.compile(f"10 {ISIN}523.00 USD.*settled")])


def test_the_search_and_the_funding_need_cover_more_than_one_page_of_obligations(desk, page):
    *sellers, buyer = desk.empty_accounts(21, 22, 23, 20)
    date = in_seconds(6)
    trades = [(seller, asset) for seller in sellers for asset in range(1, 801)]
    desk.send(
        [t.Book(seller, buyer, asset, 1, t.CASH, 100, date) for seller, asset in trades], VENUE
    )
    page.goto(f"{desk.network.urls[1]}/member.html?member=member-20")
    expect(page.locator("#diagnosis strong")).to_have_text("member-20: 2,400 fails")
    expect(page.locator("#fails")).to_contain_text("And 2,350 more.")
    expect(page.locator("#funding [data-level]")).to_have_text(["2,400.00 USD"])
    page.get_by_label("Search").fill("s800 member-23")
    expect(rows(page, "fails")).to_have_text([re.compile("we lack cash")])


def test_a_member_adds_its_accounts_and_needs_a_pass_where_reads_are_closed(desk, page):
    desk.network.kill(3)
    desk.network.start(3, api={"readers": "parties"})
    page.goto(f"{desk.network.urls[3]}/member.html?member=30")
    page.get_by_label("Read pass").fill(desk.run(f"pass {desk.key(30).split()[1]}").strip())
    page.get_by_role("button", name="Unlock").click()
    expect(page.locator("#diagnosis strong")).to_have_text("member-30: no fails")
    page.get_by_label("Further accounts").fill("130, 131, 99999")
    page.get_by_role("button", name="Show").click()
    page.reload()
    expect(rows(page, "positions")).to_contain_text(["1,000,000.00 USD", "1,000 S131"])
    expect(rows(page, "positions")).to_have_count(2)
    page.goto(f"{desk.network.urls[3]}/member.html?member=nobody")
    expect(page.locator("#diagnosis strong")).to_have_text("There is no member nobody")
    desk.network.kill(3)
    expect(page.locator("#diagnosis strong")).to_have_text("This validator is not answering")


def test_lines_show_their_cover_through_a_margin_call_and_a_close_out(tmp_path, page):
    with open_desk(tmp_path, "--no-settler") as desk:
        cash = t.Quote(t.CASH, 10, 10, 10**9)

        def post(number: int, price: int) -> None:
            quotes = (cash, t.Quote(5, price, price))
            desk.send([t.PostPrices(1, number, desk.date, quotes)], 1)

        post(1, 10_000)
        desk.send([t.SetLine(1, 2, 1_000), t.SetLine(1, 3, 0)], 1)
        desk.send([t.Pledge(2, 1, t.CASH, 5_00)], 2)
        desk.book_soon(1, 2, 5, 10, t.CASH, 100_00)
        page.goto(f"{desk.network.urls[0]}/member.html?member=2")
        covered = r"^member-1member-21\.00 USD5\.00 USD0\.00 USD6\.00 USDcovered$"
        expect(rows(page, "lines")).to_have_text([re.compile(covered)])
        expect(rows(page, "pledges")).to_have_text(["member-1member-225.00 USD"])

        desk.send([t.Book(2, 1, 5, 100, t.CASH, 1_000_00, desk.date)], VENUE)
        post(2, 10_101)
        expect(page.locator("#lines [data-level]")).to_have_text(["margin call: 3.09 USD"])
        expect(page.locator("#diagnosis")).to_contain_text("1 margin call.")
        expect(page.locator("#fails [data-level]")).to_have_text(["we lack cover"])
        screenshot(page, "Margin call")
        desk.send([t.PostPrices(1, 3, 0, ())], 1)
        expired = "counterparty has let its prices expire"
        expect(page.locator("#fails [data-level]")).to_have_text([expired])

        post(4, 10_101)
        desk.run("govern close-out --defaulter 2 --survivor 1")
        expect(page.locator("#lines")).to_contain_text("closed out, and member-1 is the survivor")
        expect(page.locator("#fails [data-level]")).to_have_text(["we are closed out"])
        page.goto(f"{desk.network.urls[0]}/member.html?member=1&search=member-3")
        expect(page.locator("#lines [data-level]")).to_have_text(["covered"])
        page.goto(f"{desk.network.urls[0]}/member.html?member=4")
        expect(page.locator("#funding")).to_be_visible()
        expect(page.locator("#lines")).to_be_hidden()
