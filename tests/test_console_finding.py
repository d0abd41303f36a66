"""Whatever the console has can be found, reached and seen. All of these share one network."""

import re

import pytest
from playwright.sync_api import expect

import tallyrun as t
from desk import in_seconds, open_desk
from devnet import eventually
from test_console import look_up
from test_console_answers import book_nets, match, settle
from test_member_page import rows, screenshot


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        yield desk


def in_order(*texts: str) -> re.Pattern:
    return re.compile(".*".join(texts), re.DOTALL)


def test_an_id_is_found_whatever_it_names_or_the_card_says_what_can_be(desk, page):
    desk.fund({(110, 5): 7})
    match(desk, (10, 110), (11, 111), "SOUGHT", 7, 70_00, 0)
    obligation = t.Obligation.id_of_trade((10, 11), f"SOUGHT@{desk.date}").hex()
    page.goto(desk.network.urls[0])
    found = look_up(page, "envelope", obligation)
    expect(found).to_contain_text(in_order(f"Obligation {obligation}", "7 S5", "SOUGHT@", "due"))

    height = settle(desk, 10)
    expect(found).to_contain_text("For an obligation that has settled or otherwise ended")
    screenshot(page, "An id that is not found")
    found.get_by_label("One of its members").fill("member-11")
    found.get_by_role("button", name="Find its end").click()
    expect(found).to_contain_text(in_order("Obligation", f"at height{height:,}", "settled7 S5"))

    sale = t.Instruction(10, t.Side.DELIVER, 110, 11, 5, 1, 100, f"GONE@{desk.date}", desk.date)
    desk.send([sale, sale.cancellation], 10)
    look_up(page, "account", sale.id.hex())
    expect(found).to_contain_text(in_order(f"Instruction {sale.id.hex()}", "GONE@", "cancelled"))

    expect(look_up(page, "block", height)).to_contain_text("State root")
    look_up(page, "envelope", found.locator("dd code").first.inner_text())
    page.wait_for_url(re.compile("#id/"))
    expect(found).to_contain_text(in_order(f"Block {height}Close", "State root"))


def test_a_link_among_the_latest_transactions_brings_its_card_into_view(desk, page):
    desk.fund({(112, t.CASH): 12_12})
    page.set_viewport_size({"width": 1280, "height": 500})
    page.goto(desk.network.urls[0])
    link = page.locator("#latest tr", has_text="12.12 USD").get_by_role("link", name="112").last
    for _ in range(2):
        page.locator("footer").scroll_into_view_if_needed()
        link.click()
        expect(page.locator("#found")).to_contain_text("member-12")
        expect(page.locator("#found > h2")).to_be_in_viewport()


def test_every_row_of_a_long_table_can_be_reached(desk, page):
    book_nets(desk, 20, range(21, 23), 260)
    page.goto(desk.network.urls[0])
    found = look_up(page, "member", 20)
    expect(found).to_contain_text("And 20 more.")
    found.get_by_role("button", name="Next").click()
    expect(found.locator("tr:has(td)")).to_have_count(20)

    page.goto(f"{desk.network.urls[0]}/member.html?member=20")
    later, seen = page.locator("#later"), set()
    for first in range(0, 520, 50):
        expect(later).to_contain_text(f"From number {first + 1} on." if first else "And 470 more.")
        seen.update(later.locator("code").all_inner_texts())
        if first < 500:
            later.get_by_role("button", name="Next").click()
    assert seen == {owed.id.hex() for owed in desk.owed(20)}
    page.get_by_label("Search").fill("member-22")
    expect(later).to_contain_text("And 210 more.")


def test_the_fails_on_a_later_page_have_their_own_reasons(desk, page):
    buyer, *sellers = desk.empty_accounts(24, *[25] * 51)
    desk.fund({(seller, 5): 1 for seller in sellers})
    for seller in sellers:
        terms = (5, 1, 100, f"F{seller}@{desk.date}", desk.date)
        sale = t.Instruction(25, t.Side.DELIVER, seller, 24, *terms)
        purchase = t.Instruction(24, t.Side.RECEIVE, buyer, 25, *terms)
        desk.send([sale.dated(0), purchase.dated(0)], 24, 25)
    page.goto(f"{desk.network.urls[0]}/member.html?member=24")
    expect(page.locator("#diagnosis strong")).to_have_text("member-24: 51 fails")
    page.locator("#fails").get_by_role("button", name="Last").click()
    expect(page.locator("#fails [data-level]")).to_have_text(["we lack cash"])


def test_no_count_of_a_list_that_was_cut_short_reads_as_its_total(desk, page):
    """The page is made to read 1,000 of each list, and not 50,000."""
    seller, buyer = desk.empty_accounts(27, 26)
    sides = []
    for number in range(1_001):
        terms = (5, 1, 100, f"C{number}@{desk.date}", desk.date)
        sides.append(t.Instruction(27, t.Side.DELIVER, seller, 26, *terms).dated(0))
        sides.append(t.Instruction(26, t.Side.RECEIVE, buyer, 27, *terms).dated(0))
    desk.send([*sides, t.Book(seller, buyer, 5, 1, t.CASH, 1, in_seconds(200_000))], 26, 27)
    eventually(lambda: len(desk.owed(26, due=True)) == 1_001)
    script = desk.network.text(0, "/lists.js").replace("50 * PAGE", "PAGE")
    page.route("**/lists.js", lambda it: it.fulfill(body=script, content_type="text/javascript"))
    page.goto(f"{desk.network.urls[0]}/member.html?member=26")
    expect(page).to_have_title("member-26: at least 1,000 fails · Tallyrun")
    expect(page.locator("#diagnosis")).not_to_contain_text("0 still to settle")
    expect(page.locator("#fails")).to_contain_text("And at least 950 more.")
    expect(page.locator("#later")).to_contain_text("There may be some after the first 1,000")
    page.goto(f"{desk.network.urls[0]}/#member/26")
    expect(page.locator("#found")).to_contain_text("And at least 500 more.")


def test_a_large_account_hides_no_other(desk, page):
    page.add_init_script("localStorage.setItem('accounts of 0', '0 100')")
    page.goto(f"{desk.network.urls[0]}/member.html?member=0")
    positions = page.locator("#positions")
    expect(positions).to_contain_text("1,000 S101")
    screenshot(page, "A large account")
    expect(positions).not_to_contain_text(" S15")
    positions.get_by_role("button", name="Next").click()
    expect(positions).to_contain_text(re.compile(r" S15.*1,000 S101"))


@pytest.mark.parametrize("width", [1280, 390])
def test_the_longest_references_push_nothing_out_of_view(desk, page, width):
    ours, theirs = desk.empty_accounts(30, 31)
    terms = (5, 1_000_000, 123_456_789_00, f"{width:W>38}@{desk.date}", desk.date)
    sale = t.Instruction(30, t.Side.DELIVER, ours, 31, *terms)
    purchase = t.Instruction(31, t.Side.RECEIVE, theirs, 30, *terms)
    entries = [t.Entry("W" * 35, False, side.dated(0)) for side in (sale, purchase)]
    waiting = t.Instruction(30, t.Side.DELIVER, ours, 32, *terms)
    desk.send([*entries, t.Entry("W" * 35, False, waiting), t.Transfer(0, 1, 0, 1)], 30, 31, 0)
    page.set_viewport_size({"width": width, "height": 900})
    beyond = """() => [...document.querySelectorAll(":is(#books, #found, #latest) td")]
        .filter((cell) => {
            const edge = cell.closest(".card").getBoundingClientRect().right;
            return cell.getBoundingClientRect().right > Math.min(edge, innerWidth);
        }).map((cell) => cell.textContent)"""
    page.goto(f"{desk.network.urls[0]}/member.html?member=30")
    expect(rows(page, "fails").last).to_contain_text("we lack securities")
    screenshot(page, f"Long references at {width}")
    assert page.evaluate(beyond) == []
    page.goto(f"{desk.network.urls[0]}/#member/30")
    expect(page.locator("#found")).to_contain_text("Its obligations")
    expect(page.locator("#latest")).to_contain_text("WWW")
    screenshot(page, f"A member's card at {width}")
    assert page.evaluate(beyond) == []
    assert page.evaluate("document.documentElement.scrollWidth") == width
