"""What both pages say is what the ledger holds now. All of these share one network."""

import itertools
import os
import re
import signal
import time

import pytest
from playwright.sync_api import expect

import tallyrun as t
from desk import ISSUER, VENUE, Desk, in_seconds, open_desk
from devnet import PATIENCE, eventually
from test_console import expect_diagnosis, look_up
from test_member_page import rows, sides

DAY = 86_400


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        yield desk


def restart(desk: Desk, validator: int, **settings: dict) -> None:
    desk.network.kill(validator)
    desk.network.start(validator, **settings)


def match(desk: Desk, seller, buyer, name: str, quantity: int, cash: int, date: int, **terms):
    """A trade in S5. Each party is a member with its account."""
    trade = (5, quantity, cash, f"{name}@{desk.date}", desk.date)
    both = [(seller, t.Side.DELIVER, buyer), (buyer, t.Side.RECEIVE, seller)]
    instructions = [
        t.Instruction(member, side, account, other, *trade).dated(date, **terms)
        for (member, account), side, (other, _) in both
    ]
    desk.send([t.Entry(name, False, it) for it in instructions], seller[0], buyer[0])


def settle(desk: Desk, member: int, part: int = 0) -> int:
    [due] = eventually(lambda: desk.owed(member, due=True))
    return desk.send([t.Settle((t.Leg(due.id, part),))], VENUE)[0].height


def book_nets(desk: Desk, member: int, others: range, each: int) -> None:
    """So many with each of the others, none of which is due."""
    buyer, *sellers = desk.empty_accounts(member, *others)
    date = in_seconds(2 * DAY)
    bookings = [
        t.Book(seller, buyer, 5, 1, t.CASH, 100, date + ms)
        for seller in sellers
        for ms in range(each)
    ]
    desk.send(bookings, VENUE)


def test_a_block_shows_what_moved_apart_from_what_remains(desk, page):
    seller, buyer = zip((10, 11), desk.empty_accounts(10, 11), strict=True)
    desk.fund({(seller[1], 5): 1_500, (buyer[1], t.CASH): 30_000_00})
    match(desk, seller, buyer, "PART", 1_500, 30_000_00, in_seconds(0))
    page.goto(desk.network.urls[0])
    events = page.locator("#found table:has-text('Member told') tr:has(td)")

    def both_legs(shares: str, cash: str) -> re.Pattern:
        there, back = f"{seller[1]} → {buyer[1]}", f"{buyer[1]} → {seller[1]}"
        return re.compile(rf"^{shares} S5\s+·\s+{there}{cash} USD\s+·\s+{back}")

    most, rest = both_legs("1,000", "20,000.00"), both_legs("500", "10,000.00")
    for part, cells in [
        (1_000, ["settled in part", most, rest]),
        (0, ["settled", rest, re.compile("^nothing")]),
    ]:
        look_up(page, "block", settle(desk, 10, part))
        expect(events.locator("[data-level]")).to_have_text([cells[0]] * 2)
        expect(events.locator("td")).to_have_text(["10", *cells, "11", *cells])


def test_transactions_have_the_command_lines_amounts_and_words(desk, page):
    [euro] = desk.send([t.CreateAsset(ISSUER, "EUR", 2)], ISSUER)[0].result.created
    trade = f"A-TRADE-WHOSE-ID-IS-AS-LONG-AS-ANY-IS@{desk.date}"
    sale = t.Instruction(14, t.Side.DELIVER, 114, 15, 5, 10, 523_00, trade, desk.date)
    desk.send([sale], 14)
    entries = [
        t.Issue(114, euro, 1_234_56),
        t.Redeem(114, euro, 34_56),
        t.GrantMandate(14, VENUE, t.MandateLimits(cash_per_day=5_000_00)),
        sale.cancellation,
    ]
    desk.send(entries, 14, ISSUER)
    page.set_viewport_size({"width": 1280, "height": 980})
    page.goto(desk.network.urls[0])
    latest = page.locator("#latest")
    expect(latest).to_contain_text("issue 1,234.56 EUR to account 114")
    expect(latest).to_contain_text("redeem 34.56 EUR from account 114")
    expect(latest).to_contain_text("for 5,000.00 USD and any units of securities a day")
    cancellation = latest.locator("tr", has_text="cancel")
    expect(cancellation).to_contain_text(trade)
    expect(cancellation.locator("[data-level]")).to_have_text("done")
    assert latest.evaluate("it => it.scrollWidth <= it.clientWidth")


def test_governance_keys_and_seats_have_the_command_lines_words(desk, page):
    """A stranger signs each, so none takes effect."""
    desk.run("keys new new.key")

    def proven(purpose: str) -> str:
        return desk.run(f"keys prove new.key {purpose}").strip()

    credentials = desk.run("keys credentials validator-0/validator.key --address new:1")
    (desk.network.folder / "new.json").write_text(credentials)
    work = f"--max-block-work {2**30} --max-lane-work {2**28} --max-uncertified-work {2**31}"
    page.set_viewport_size({"width": 1280, "height": 980})
    page.goto(desk.network.urls[0])
    latest = page.locator("#latest")
    for words in [
        f"govern admit-party newcomer venue {proven('--admission venue')}",
        "govern set-quotas 7 --accounts 1 --holdings 2 --assets 3 --instructions 4"
        f" --work-per-day {2**64 - 1}",
        "govern suspend 7",
        "govern reinstate 7 --motion 5",
        "govern withdraw 5",
        "govern admit-observer newcomer new.json",
        "govern change-validators --remove 3 --allow-lower-f",
        "govern expel 3 --allow-lower-f",
        f"govern set-parameters --max-skew-ms 900 {work}",
        "govern raise-protocol 2",
        "govern set-clock --ahead-s 90",
        f"govern change-governors --add {proven('--governor')} --threshold 1",
        f"upkeep rotate-key 7 {proven('--signing 7')}",
        f"upkeep set-recovery-key 7 {proven('--recovery 7')}",
    ]:
        _, said = desk.run(f"{words} {desk.key(8)}", (3,)).splitlines()[0].split(": ", 1)
        expect(latest).to_contain_text(said.replace(" (validator-3)", ""))
        assert latest.evaluate("it => it.scrollWidth <= it.clientWidth")


def test_a_trade_that_settles_while_the_page_reads_shows_no_lack(desk, page):
    seller, buyer = zip((34, 35), desk.empty_accounts(34, 35), strict=True)
    desk.fund({(seller[1], 5): 10, (buyer[1], t.CASH): 90_00})
    match(desk, seller, buyer, "EXACT", 10, 90_00, in_seconds(0))
    eventually(lambda: desk.network.get(0, "/v1/obligations?member=34&due=true"))

    def settle_first(route):
        page.route("**/v1/obligations?*", lambda later_reading: later_reading.abort())
        height = settle(desk, 34)
        route.continue_(url=f"{route.request.url}&min_height={height}")

    # The request that is held up must not time out.
    page.add_init_script("AbortSignal.timeout = () => undefined")
    page.route(f"**/v1/accounts/{seller[1]}?*", settle_first, times=1)
    page.goto(f"{desk.network.urls[0]}/member.html?member=34")
    expect(rows(page, "fails")).to_contain_text("EXACT")
    assert rows(page, "funding").all_inner_texts() == []
    assert "lack" not in rows(page, "fails").inner_text()


def draw_once_at(desk, page, time):
    """The page's day is then that of `time`, whatever the hour."""
    status = desk.network.get(0, "/v1/status") | {"time": time}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.add_init_script("""
        AbortSignal.timeout = () => undefined;
        const isDrawn = () => !document.querySelector("#books").hidden;
        Object.defineProperty(document, "hidden", { get: isDrawn });
    """)


@pytest.mark.parametrize(
    ("member", "is_due", "readings"), [(86, True, 3), (87, False, 1), (88, False, 3)]
)
def test_nor_does_one_that_has_matched_meanwhile_with_its_cover(
    desk, page, member, is_due, readings
):
    ours, theirs = zip((member, 89), desk.empty_accounts(member, 89), strict=True)
    desk.fund({(ours[1], 5): 30})
    match(desk, ours, theirs, "OWED", 30, 0, now := in_seconds(0))
    eventually(lambda: desk.network.get(0, f"/v1/obligations?member={member}&due=true"))
    numbers, tomorrow = itertools.count(), in_seconds(DAY)

    def trade_first(route):
        bought, sold = f"BOUGHT{next(numbers)}", f"SOLD{next(numbers)}"
        match(desk, theirs, ours, bought, 10, 0, now if is_due else tomorrow)
        match(desk, ours, theirs, sold, 10, 0, now)
        [sale] = eventually(lambda: [it for it in desk.owed(member, due=True) if sold in it.trade])
        height = desk.send([t.Settle((t.Leg(sale.id),))], VENUE)[0].height
        route.continue_(url=f"{route.request.url}&min_height={height}")

    draw_once_at(desk, page, tomorrow)
    page.route(f"**/v1/accounts/{ours[1]}?*", trade_first, times=readings)
    page.goto(f"{desk.network.urls[0]}/member.html?member={member}")
    expect(page.locator("#fails")).to_contain_text("OWED")
    assert rows(page, "funding").all_inner_texts() == []
    assert ("more may be needed" in page.locator("#funding").inner_text()) == (not is_due)


def test_nor_does_a_net_that_is_marked_and_booked_into_meanwhile(desk, page):
    ours, theirs = desk.empty_accounts(84, 85)
    desk.fund({(ours, 5): 100})
    tomorrow = in_seconds(DAY)
    sale = t.Book(ours, theirs, 5, 100, t.CASH, 100, tomorrow)
    desk.send([sale], VENUE)
    stopped = desk.send([t.Waive(85, sale.net, t.Stopped())], 85)[0].height
    desk.network.get(0, f"/v1/parties?min_height={stopped}")

    def buy_back_first(route):
        desk.send([t.Waive(85, sale.net, t.Unmarked())], 85)
        desk.send([t.Book(theirs, ours, 5, 60, t.CASH, 60, tomorrow)], VENUE)
        height = desk.send([t.Transfer(ours, 0, 5, 60)], 84)[0].height
        route.continue_(url=f"{route.request.url}&min_height={height}")

    draw_once_at(desk, page, tomorrow)
    page.route(f"**/v1/accounts/{ours}?*", buy_back_first, times=1)
    page.goto(f"{desk.network.urls[0]}/member.html?member=84")
    expect(page.locator("#books")).to_be_visible()
    assert desk.holdings(ours)[5] == 40
    assert rows(page, "funding").all_inner_texts() == []


def test_a_need_is_not_called_exact_if_bookings_meanwhile_cancel_out(desk, page):
    ours, theirs = desk.empty_accounts(86, 87)
    tomorrow = in_seconds(DAY)
    sale = t.Book(ours, theirs, 5, 60, t.CASH, 60, tomorrow)
    desk.network.get(0, f"/v1/parties?min_height={desk.send([sale], VENUE)[0].height}")

    def buy_back_and_sell_again(route):
        desk.send([t.Book(theirs, ours, 5, 60, t.CASH, 60, tomorrow)], VENUE)
        between = route.fetch()
        desk.network.get(0, f"/v1/parties?min_height={desk.send([sale], VENUE)[0].height}")
        route.fulfill(response=between)

    draw_once_at(desk, page, tomorrow)
    page.route(f"**/v1/accounts/{ours}?*", buy_back_and_sell_again, times=1)
    page.goto(f"{desk.network.urls[0]}/member.html?member=86")
    expect(page.locator("#funding")).to_contain_text("it is not exact")


def test_a_member_with_long_lists_is_told_of_news_and_of_a_dead_validator(desk, page):
    """The page's date stands still and its long timers never fire, so its pause never ends."""
    book_nets(desk, 40, range(41, 71), 1_000)
    height = desk.send([t.OpenAccount(40)], 40)[0].height
    eventually(lambda: desk.network.get(3, "/v1/status")["executed"] >= height)
    page.clock.set_fixed_time(time.time())
    page.add_init_script("""
        const set = setTimeout;
        window.setTimeout = (act, ms, ...rest) => (ms >= 30000 ? 0 : set(act, ms, ...rest));
    """)
    page.goto(f"{desk.network.urls[3]}/member.html?member=40")
    expect(page.locator("#later")).to_contain_text("And 29,950 more.")
    expect_diagnosis(page, "member-40: no fails", "good")

    desk.send(sides(desk, (40, 140), (41, 141), 5, "FAIL", in_seconds(0)), 40, 41)
    eventually(lambda: desk.network.get(3, "/v1/obligations?member=40&due=true"))
    # A request that times out ends the pause, and then the fail itself is read.
    banner = page.locator("#diagnosis:not([data-level=good])")
    expect(banner).to_contain_text(re.compile("newer notices|1 fail"))
    desk.network.kill(3)
    try:
        expect_diagnosis(page, "This validator is not answering", "bad")
    finally:
        desk.network.start(3)
    desk.network.wait_until_healthy(3)
    expect_diagnosis(page, "member-40: 1 fail", "bad")


def test_a_members_lists_are_counted_past_their_first_page(desk, page):
    book_nets(desk, 20, range(21, 25), 650)
    sales = [
        t.Instruction(20, t.Side.DELIVER, 120, 21, 5, 1, 100, f"T{number}@{desk.date}", desk.date)
        for number in range(1_300)
    ]
    desk.send(sales, 20)
    page.goto(desk.network.urls[0])
    counts = look_up(page, "member", 20).get_by_text(re.compile(r"^And .* more"))
    expect(counts).to_have_text(["And 800 more.", "And 2,100 more."])


def test_a_lookup_follows_the_ledger_through_an_outage(desk, page):
    [account] = desk.empty_accounts(16)
    desk.fund({(account, t.CASH): 7_00})
    sale = t.Instruction(16, t.Side.DELIVER, account, 17, 5, 1, 100, f"OLD@{desk.date}", desk.date)
    desk.send([sale], 16)
    page.goto(desk.network.urls[3])
    found = look_up(page, "account", account)
    expect(found).to_contain_text("7.00 USD")
    desk.network.kill(3)
    try:
        expect(found).to_contain_text("This validator is not answering")
        desk.fund({(account, t.CASH): 2_00})
    finally:
        desk.network.start(3)
    expect(found).to_contain_text("9.00 USD")

    expect(look_up(page, "member", 16)).to_contain_text("OLD@")
    expect(found).to_contain_text(re.compile(r"As of height \d"))
    desk.send([sale.cancellation], 16)
    expect(found).to_contain_text("Its pending instructionsNone.")


def test_no_chart_has_a_line_through_the_time_in_which_the_validator_was_dead(desk, page):
    page.goto(desk.network.urls[1])
    lines = page.locator("#throughput polyline")
    expect(lines.first).to_be_attached()
    # The page notices by a counter that falls, so this must be one that has run for a while.
    restart(desk, 1)
    expect(lines.nth(1)).to_be_attached()


def test_a_suspension_and_a_further_account_of_somebody_else_are_pointed_out(desk, page):
    desk.run("govern suspend 36")
    page.add_init_script("localStorage.setItem('accounts of 36', '136 137 999999')")
    page.goto(f"{desk.network.urls[0]}/member.html?member=36")
    expect(page.locator("#diagnosis")).to_contain_text("This member is suspended.")
    expect_diagnosis(page, "member-36: no fails", "warning")
    expect(page.locator("#positions")).to_contain_text("This member has no account 137, 999999.")


def test_too_many_silent_validators_are_no_quorum(desk, page):
    """Paused validators are silent only until their links time out, so that answer is altered."""
    for validator in range(4):
        desk.network.wait_until_healthy(validator)
    validators = [
        seat | {"connected": True, "active": seat["id"] < 2, "catching_up": False}
        for seat in desk.network.get(0, "/v1/validators")
    ]
    page.route("**/v1/validators", lambda route: route.fulfill(json=validators))
    page.goto(desk.network.urls[0])
    expect_diagnosis(page, "No quorum", "bad")
    expect(page.locator("#diagnosis")).to_contain_text("validator-2 and validator-3 are silent")
    page.unroute("**/v1/validators")
    expect_diagnosis(page, "Healthy", "good")

    try:
        for pid in desk.network.pids[2:]:
            os.kill(pid, signal.SIGSTOP)
        expect_diagnosis(page, "No quorum", "bad")
    finally:
        for pid in desk.network.pids[2:]:
            os.kill(pid, signal.SIGCONT)
    expect_diagnosis(page, "Healthy", "good")


def test_a_suspect_that_still_votes_counts_towards_the_quorum(desk, page):
    validators = [
        seat | {"connected": True, "active": seat["id"] != 2, "catching_up": False}
        for seat in desk.network.get(0, "/v1/validators")
    ]
    validators[3]["misbehaviour"] = "double_vote"
    page.route("**/v1/validators", lambda route: route.fulfill(json=validators))
    page.goto(desk.network.urls[0])
    expect(page.locator("#diagnosis")).to_contain_text("The network carries on")


def test_the_search_takes_accounts_and_names_whole_and_says_what_nets_lack(desk, page):
    date = in_seconds(2 * DAY)
    match(desk, (30, 130), (1, 101), "SALE-2300", 1, 100, date)
    match(desk, (30, 230), (12, 112), "OTHER", 1, 100, date)
    match(desk, (30, 130), (31, 131), "NETSALE-1", 1, 100, date, net=True)
    desk.send([t.Book(130, 132, 55, 1, t.CASH, 100, date)], VENUE)
    page.goto(f"{desk.network.urls[0]}/member.html?member=30")
    counterparties = rows(page, "later").locator("td:nth-child(3)")
    expect(counterparties).to_have_count(4)
    for words, members in [("member-1", [1]), ("230", [12]), ("sale-23", [1]), ("NETSALE-1", [])]:
        page.get_by_label("Search").fill(words)
        expect(counterparties).to_have_text([f"member-{it}" for it in members])
    expect(page.locator("#later")).to_contain_text("Nets keep no references or trade ids")
    page.get_by_label("Search").fill("s5")
    expect(counterparties).to_have_count(3)


def test_an_obligation_between_a_members_own_accounts_shows_both_sides(desk, page):
    buyer, seller = desk.empty_accounts(18, 18)
    desk.fund({(seller, 5): 1_500, (buyer, t.CASH): 40_00})

    def book_for_now() -> bool:
        booking = t.Book(seller, buyer, 5, 2_000, t.CASH, 40_00, in_seconds(2))
        envelope = desk.client.sign([booking], [t.SecretKey.development(18)])
        return t.Outcome.NET_CLOSED not in desk.client.submit(envelope, timeout=PATIENCE).outcomes

    def expect_sides(section: str, shares: str, cash: str) -> None:
        gives, gets = (rows(page, section).locator(f"td:nth-child({it})") for it in (5, 6))
        expect(gives).to_contain_text(f"{shares} S5 from {seller}")
        expect(gives).to_contain_text(f"{cash} USD from {buyer}")
        expect(gets).to_contain_text(f"{shares} S5 in {buyer}")
        expect(gets).to_contain_text(f"{cash} USD in {seller}")

    eventually(book_for_now)
    page.goto(f"{desk.network.urls[0]}/member.html?member=18")
    expect(rows(page, "fails")).to_contain_text("we lack securities")
    expect_sides("fails", "2,000", "40.00")
    height = settle(desk, 18, 1_500)
    expect_sides("fails", "500", "10.00")
    expect_sides("lately", "1,500", "30.00")
    page.goto(f"{desk.network.urls[0]}/#block/{height}")
    moved = page.locator("#found table:has-text('Member told') td:nth-child(3)")
    expect(moved).to_have_text(f"1,500 S5 · {seller} → {buyer}30.00 USD · {buyer} → {seller}")


def test_a_lookup_takes_names_and_short_ids_and_explains_what_it_cannot_take(desk, page):
    desk.fund({(119, t.CASH): 19_19})
    page.goto(desk.network.urls[0])
    expect(look_up(page, "member", "member-0")).to_contain_text("its own page")
    short_id = page.locator("#latest tr", has_text="19.19 USD").locator("code").inner_text()
    for kind, what, answer in [
        ("envelope", short_id, "19.19 USD"),
        ("envelope", "xyz", "An envelope's id has 64"),
        ("member", "no body", "There is no such member."),
        ("block", "abc", "A height is a whole number, from 1."),
        ("account", "9" * 30, "An account's id is a whole number"),
        ("block", "0", "A height is a whole number, from 1."),
        ("account", "100%", "An account's id is a whole number"),
    ]:
        expect(look_up(page, kind, what)).to_contain_text(answer)


def test_a_full_disk_is_obvious(desk, page):
    restart(desk, 2, admission={"min_free_mib": 2**30})
    try:
        page.goto(desk.network.urls[2])
        expect_diagnosis(page, "Disk full", "bad")
    finally:
        restart(desk, 2, admission={"min_free_mib": 256})
    expect_diagnosis(page, "Healthy", "good")


def test_a_divergence_is_obvious(desk, page):
    """An unchanged validator does not diverge, so that answer is altered."""
    metrics = desk.network.text(0, "/metrics").replace("tallyrun_diverged 0", "tallyrun_diverged 1")
    page.route("**/metrics", lambda route: route.fulfill(body=metrics))
    page.goto(desk.network.urls[0])
    expect_diagnosis(page, "Diverged", "bad")


def test_a_wrong_pass_is_called_wrong_and_can_be_replaced(desk, page):
    read_pass = desk.run(f"pass {desk.key(33).split()[1]}").strip()
    restart(desk, 3, api={"readers": "parties"})

    def unlock(text: str) -> None:
        page.get_by_label("Read pass").fill(text)
        page.get_by_role("button", name="Unlock").click()

    for address, place, wrong, opened in [
        ("member.html?member=33", "#diagnosis", f"“{read_pass}”", "no fails"),
        ("#account/133", "#found", "wrong", "1,000,000.00 USD"),
    ]:
        page.goto(f"{desk.network.urls[3]}/{address}")
        unlock(wrong)
        expect(page.locator(place)).to_contain_text("The pass was refused")
        page.reload()
        expect(page.locator(place)).to_contain_text("The pass was refused")
        unlock(read_pass)
        expect(page.locator(place)).to_contain_text(opened)
        page.evaluate("sessionStorage.clear()")
