"""What a member is told that it needs, and what it is told that it was paid."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

import readers
import tallyrun as t
from desk import ISSUER, VENUE, in_seconds, open_desk
from devnet import eventually
from folders import offices
from iso import APPLE, NEXT_WEEK
from overtaking import overtaken


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        yield desk


def agree(seller, buyer, terms):
    desk = seller.desk
    for side, own, other in [("deliver", seller, buyer), ("receive", buyer, seller)]:
        sides = f"--account {own.account} --counterparty {other.member}"
        desk.run(f"instruct {side} {terms} --trade T@{desk.date} {sides}")


def test_funding_until_a_date_has_all_of_that_day(desk):
    agree(*offices(desk, 1, 2), f"1 {APPLE} --cash 5 --settle-on {NEXT_WEEK}T23:00:00Z")
    funding = desk.json(f"obligations 2 --funding --until {NEXT_WEEK}")["funding"]
    assert [it["needs"] for it in funding] == ["500", "0"]


def test_funding_names_the_same_need_while_trades_settle(desk):
    seller, buyer = offices(desk, 3, 4)
    count = 100
    desk.run(f"upkeep issue {count - 1} {APPLE} --to {seller.account}")
    desk.fund({(buyer.account, t.CASH): 100 * count})
    for side, own, other in [("DELI", seller, buyer), ("RECE", buyer, seller)]:
        for number in range(count):
            own.instruct(f"T{number}", side, other, 1, 1)
        own.send()
    eventually(lambda: len(desk.owed(seller.member, due=True)) == count)

    def settle():
        for owed in desk.owed(seller.member)[1:]:
            desk.send([t.Settle((t.Leg(owed.id, 0),))], VENUE)

    with ThreadPoolExecutor(1) as thread:
        settling, is_done = thread.submit(settle), False
        while not is_done:
            is_done = settling.done()
            funding = desk.json(f"obligations {seller.member} --funding")["funding"]
            assert [it["needs"] for it in funding] == ["0", "1"]
        settling.result()


@pytest.mark.parametrize("lack", [0, 7])
def test_trades_that_match_during_every_reading_feign_no_need(desk, lack):
    ours, theirs = offices(desk, 20 + lack, 21 + lack)
    desk.fund({(ours.account, 5): 1_000 - lack})
    numbers, now, tomorrow = itertools.count(), in_seconds(0), in_seconds(86_400)

    def match(seller, buyer, quantity, date):
        terms = (5, quantity, 0, trade := f"T{next(numbers)}@{desk.date}", desk.date)
        both = [(seller, t.Side.DELIVER, buyer), (buyer, t.Side.RECEIVE, seller)]
        sides = [
            t.Instruction(own.member, side, own.account, other.member, *terms).dated(date)
            for own, side, other in both
        ]
        desk.send(sides, seller.member, buyer.member)
        return t.Obligation.id_of_trade((seller.member, buyer.member), trade)

    def buy_and_sell():
        purchases.append(match(theirs, ours, 10, tomorrow))
        sale = match(ours, theirs, 10, now)
        eventually(lambda: sale in [it.id for it in desk.owed(ours.member, due=True)])
        return desk.send([t.Settle((t.Leg(sale),))], VENUE)[0].height

    purchases = []
    match(ours, theirs, 1_000, now)
    with overtaken(desk, f"/v1/accounts/{ours.account}?", buy_and_sell) as network:
        answer = desk.json(f"obligations {ours.member} --funding --until {tomorrow} {network}")
    [needs] = (int(it["needs"]) for it in answer["funding"])
    # If a second validator is asked for the account, a further purchase counts too.
    assert needs == lack or (needs == 0 and len(purchases) > 1)
    assert not answer["exact"]


def test_a_net_that_is_marked_and_booked_into_during_a_reading_feigns_no_need(desk):
    (ours, theirs), date = offices(desk, 30, 31), in_seconds(3_000)
    sale = t.Book(ours.account, theirs.account, 5, 100, t.CASH, 100, date)
    desk.send([sale], VENUE)
    desk.fund({(ours.account, 5): 100})
    mark = f"waive {sale.net.hex()} --member {theirs.member}"
    desk.run(f"{mark} --stop --all-trades")
    heights = []

    def buy_back():
        if not heights:
            desk.run(f"{mark} --withdraw")
            desk.send([t.Book(theirs.account, ours.account, 5, 60, t.CASH, 60, date)], VENUE)
            heights.append(desk.send([t.Transfer(ours.account, 0, 5, 60)], ours.member)[0].height)
        return heights[0]

    with overtaken(desk, f"/v1/accounts/{ours.account}?", buy_back) as network:
        answer = desk.json(f"obligations {ours.member} --funding --until {date} {network}")
    assert {it["needs"] for it in answer["funding"]} == {"0"}
    assert not answer["exact"]


def test_a_need_is_not_exact_if_bookings_during_the_reading_cancel_out(desk):
    (ours, theirs), date = offices(desk, 32, 33), in_seconds(3_000)
    sale = t.Book(ours.account, theirs.account, 5, 60, t.CASH, 60, date)
    heights = [desk.send([sale], VENUE)[0].height]
    steps = iter([None, t.Book(theirs.account, ours.account, 5, 60, t.CASH, 60, date), sale])

    def book():
        if step := next(steps, None):
            heights.append(desk.send([step], VENUE)[0].height)
        return heights[-1]

    with overtaken(desk, ("/v1/obligations", f"/v1/accounts/{ours.account}?"), book) as network:
        answer = desk.json(f"obligations {ours.member} --funding --until {date} {network}")
    assert len(heights) == 3 and not answer["exact"]


def test_a_statement_names_the_cash_of_a_currency_without_a_code(desk):
    seller, buyer = offices(desk, 5, 6)
    desk.run(f"upkeep create-asset USDC --issuer {ISSUER} --decimals 2")
    desk.run(f"upkeep issue 90 USDC --to {buyer.account}")
    desk.run(f"upkeep issue 10 {APPLE} --to {seller.account}")
    agree(seller, buyer, f"10 {APPLE} --cash 89.99 --currency USDC --settle-on {in_seconds(0)}")
    [owed] = eventually(lambda: desk.owed(seller.member, due=True))
    desk.run(f"settle {owed.id.hex()}")
    with contextlib.closing(readers.Postgres()) as postgres:
        seller.database = postgres.create()
        _, (_, report) = seller.collect(f"statements --account {seller.account} --from 2020-01-01")
    shares, coins = (it.tx[-1].tx_dtls for it in report.fin_instrm_dtls)
    assert (shares.pmt.value, shares.tx_addtl_dtls) == ("APMT", "CRDT 89.99 USDC")
    assert coins.tx_addtl_dtls is None
