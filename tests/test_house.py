"""A house that follows the guide pays no gain beside a loss that is not covered.

It is the devnet's, which gives each member a line without credit, and counts each security as 47.50
to 52.50. Every member here has pledged just enough for its trades to get in.
"""

from dataclasses import replace

import pytest

import tallyrun as t
from desk import ISSUER, VENUE, Desk, in_seconds, open_desk
from devnet import PATIENCE, eventually
from tallyrun._codec import decode_as, encode
from test_clearing_settler import SHARE, bare, cash_of, relay_before, settle_a_trade

HOUSE, ACCOUNT = 102, 300
MEMBER = 20
PLEDGES = 100 + MEMBER
"""The member's account with a million."""


@pytest.fixture
def desk(tmp_path):
    with open_desk(tmp_path, "--no-settler", "--house") as desk:
        yield desk


def settler(desk: Desk, *arguments):
    return desk.settler(*arguments, options="--trust house")


def pledge(desk: Desk, cents: int, member: int = MEMBER) -> None:
    desk.send([t.Pledge(100 + member, HOUSE, t.CASH, cents)], member)


def outcomes(desk: Desk, transactions: list, party: int) -> set[t.Outcome]:
    envelope = desk.client.sign(transactions, [t.SecretKey.development(party)])
    return set(desk.client.submit(envelope, timeout=PATIENCE).outcomes)


def cover_of(desk: Desk, member: int = MEMBER) -> int:
    """In cents."""
    return desk.client.line(HOUSE, member).line.cover // 10**9


def post(desk: Desk, rows: str) -> None:
    (desk.network.folder / "bands.csv").write_text(f"asset,bid,ask\n{rows}\n")
    desk.run("prices bands.csv --member house --good-for 1h --partial")


def book_on_pledges_and_release_all_that_it_can(desk: Desk, books: list[t.Book]) -> int:
    """Returns what stays pledged."""
    pledge(desk, 900_000_00)
    desk.send(books, VENUE)
    spare = min(cover_of(desk), 900_000_00)
    desk.send([t.Pledge(PLEDGES, HOUSE, t.CASH, spare).release], MEMBER)
    return 900_000_00 - spare


def let_the_settler_pass(desk: Desk) -> None:
    eventually(lambda: desk.owed(MEMBER, due=True))
    with settler(desk):
        for _ in range(3):
            settle_a_trade(desk)


def test_a_gain_stays_as_cover_for_a_loss_that_falls_due_later(desk):
    (gains, loses), date = desk.empty_accounts(MEMBER, MEMBER), in_seconds(8)
    books = bare(ACCOUNT, gains, 1_000_00, date) + bare(loses, ACCOUNT, 2_000_00, desk.date)
    assert book_on_pledges_and_release_all_that_it_can(desk, books) == 1_000_00
    let_the_settler_pass(desk)
    assert cash_of(desk, gains) == 0
    pledge(desk, 1_000_00)
    with settler(desk):
        eventually(lambda: cash_of(desk, gains) == 1_000_00)


def test_a_loss_that_is_booked_after_the_gain_has_gone_needs_cover_of_its_own(desk):
    gains, loses = desk.empty_accounts(MEMBER, MEMBER)
    books = bare(ACCOUNT, gains, 1_000_00, in_seconds(8))
    assert book_on_pledges_and_release_all_that_it_can(desk, books) == 0
    with settler(desk):
        eventually(lambda: cash_of(desk, gains) == 1_000_00)
    loss = t.Book(ACCOUNT, loses, SHARE, 1, t.CASH, 2_000_00, desk.date)
    assert outcomes(desk, [loss], VENUE) == {t.Outcome.UNCOVERED}


@pytest.mark.parametrize(
    "loss", ["in a thin market", "in euros", "beside a sale", "at a price that others falsify"]
)
def test_no_loss_is_so_well_disguised_that_the_gain_is_paid(desk, loss):
    [euro] = desk.send([t.CreateAsset(ISSUER, "EUR", 2)], ISSUER)[0].result.created
    post(desk, "EUR,1.05,1.10")
    gains, loses = desk.empty_accounts(MEMBER, MEMBER)
    desk.fund({(gains, SHARE): 1, (ACCOUNT, SHARE + 1): 10})
    accomplices = [21, 22] if "falsify" in loss else []
    for accomplice in accomplices:
        pledge(desk, 80_000_00, accomplice)
    date = in_seconds(8)
    currency = euro if loss == "in euros" else t.CASH
    books = [t.Book(ACCOUNT, loses, SHARE + 1, 1, currency, 80_000_00, date)]
    books += [
        t.Book(ACCOUNT, 100 + it, SHARE + 1, 1, t.CASH, 80_000_00, date) for it in accomplices
    ]
    if loss == "beside a sale":
        books.append(t.Book(gains, ACCOUNT, SHARE, 1, t.CASH, 40_000_00, date))
    else:
        books += bare(ACCOUNT, gains, 1_000_00, date)
    assert book_on_pledges_and_release_all_that_it_can(desk, books) > 0
    let_the_settler_pass(desk)
    assert cash_of(desk, gains) == 0
    gain = t.Settle((t.Leg(books[-1].net),))
    assert outcomes(desk, [gain], VENUE) == {t.Outcome.UNCOVERED}

    desk.send([t.Issue(loses, euro, 80_000_00)], ISSUER)
    desk.fund({(loses, t.CASH): 80_000_00})
    with settler(desk):
        eventually(lambda: not desk.owed(MEMBER))


def test_an_accomplice_without_funds_cannot_take_the_loss(desk):
    (gains, loses), date = desk.empty_accounts(MEMBER, 21), in_seconds(8)
    pledge(desk, 100_00)
    for seller, buyer, cash in [(gains, loses, 1_100_00), (loses, gains, 100_00)]:
        routes = [(seller, ACCOUNT), (ACCOUNT, buyer)]
        books = [t.Book(*route, 3, 1, t.CASH, cash, date) for route in routes]
        pair = [
            t.Entry("", linked, book) for linked, book in zip((True, False), books, strict=True)
        ]
        refused = t.Outcome.UNCOVERED in outcomes(desk, pair, VENUE)
        assert refused == (buyer == loses)
    with settler(desk):
        eventually(lambda: not desk.owed(due=False))
        settle_a_trade(desk)
    assert cash_of(desk, ACCOUNT) >= 1_000_000_00
    assert cash_of(desk, gains) == 0


def test_a_thousand_gains_settle_beside_a_loss_that_has_no_parts(desk):
    [account] = desk.empty_accounts(MEMBER)
    desk.fund({(account, t.CASH): 500_000_00, (ACCOUNT, SHARE): 1})
    date = in_seconds(10)
    books = [t.Book(ACCOUNT, account, SHARE, 1, t.CASH, 500_000_00, date)]
    for later in range(1, 1_001):
        books += bare(ACCOUNT, account, 10_00, date + later)
    book_on_pledges_and_release_all_that_it_can(desk, books)
    eventually(lambda: not desk.owed(due=False))
    with settler(desk):
        eventually(lambda: not desk.owed())
    assert desk.holdings(account) == {t.CASH: 10_000_00, SHARE: 1}


def test_two_settlers_pay_a_gain_as_far_as_the_cover_goes_and_no_further(desk):
    (gains, loses), date = desk.empty_accounts(MEMBER, MEMBER), in_seconds(8)
    books = bare(ACCOUNT, gains, 3_000_00, date) + bare(loses, ACCOUNT, 1_000_00, date)
    assert book_on_pledges_and_release_all_that_it_can(desk, books) == 0
    with settler(desk), settler(desk, "rival", 2):
        eventually(lambda: cash_of(desk, gains))
        settle_a_trade(desk)
        assert cash_of(desk, gains) == 2_000_00
        desk.fund({(loses, t.CASH): 1_000_00})
        eventually(lambda: not desk.owed())


@pytest.mark.parametrize("lie", ["invents a line", "hides the cover"])
def test_one_validators_false_lines_neither_free_a_gain_nor_hold_one_up(desk, lie):
    (gains, loses, honest), date = desk.empty_accounts(30, 30, MEMBER), in_seconds(8)
    # Members 9 and 30 have no line, so their nets are tied.
    desk.send(bare(9, gains, 1_000_00, date) + bare(loses, 9, 5_000_00, date), VENUE)
    book_on_pledges_and_release_all_that_it_can(desk, bare(ACCOUNT, honest, 1_000_00, date))
    page, told = tuple[t.Line, ...], []

    def alter(path, body):
        if not path.startswith("/v1/lines?"):
            return body
        told.append(lie)
        lines = decode_as(page, body)
        if lie == "hides the cover":
            return encode(
                tuple(t.Line(HOUSE, it.debtor, 0, 0, 0, 0, None, ()) for it in lines), page
            )
        invented = [t.Line(*pair, 1 << 90, 0, 0, 1 << 90, None, ()) for pair in [(9, 30), (30, 9)]]
        return encode((*invented, *lines), page)

    with relay_before(desk, 0, alter), settler(desk):
        eventually(lambda: told and cash_of(desk, honest))
        settle_a_trade(desk)
    assert cash_of(desk, gains) == 0


@pytest.mark.parametrize("liar", [0, 1])
def test_a_liar_that_hides_the_cover_holds_up_no_gain_while_every_pass_is_busy(desk, liar):
    [gains], date = desk.empty_accounts(MEMBER), in_seconds(8)
    book_on_pledges_and_release_all_that_it_can(desk, bare(ACCOUNT, gains, 1_000_00, date))
    stream = [t.Book(0, 100, 1, 1, t.CASH, 1, date + 20 * nth) for nth in range(4_000)]
    desk.send(stream, VENUE)
    page = tuple[t.Line, ...]

    def hide_the_cover(path, body):
        if not path.startswith("/v1/lines?"):
            return body
        return encode(tuple(replace(line, cover=0) for line in decode_as(page, body)), page)

    eventually(lambda: desk.owed(MEMBER, due=True))
    with relay_before(desk, liar, hide_the_cover), settler(desk):
        eventually(lambda: cash_of(desk, gains))


def test_the_settler_sends_nothing_that_is_withheld_or_closed_out(desk):
    date = in_seconds(8)
    desk.fund({(ACCOUNT, SHARE): 3})
    books = [
        t.Book(ACCOUNT, 100 + member, SHARE, 1, t.CASH, 40_00, date) for member in (20, 21, 22)
    ]
    desk.send(books, VENUE)
    desk.send([t.Withhold(20, books[0].net, True)], 20)
    desk.run("govern close-out --defaulter member-21 --survivor house")
    with settler(desk):
        eventually(lambda: not desk.owed(22))
        settle_a_trade(desk)
        assert desk.legs_sent() == desk.legs_settled("settler")
        assert len(desk.owed()) == 2
        assert "we are closed out" in desk.run("obligations member-21 --due")
        desk.send([t.Withhold(20, books[0].net, False)], 20)
        eventually(lambda: not desk.owed(20))
