"""`line`, `prices`, `pledge`, `release`, `cover` and `close-out`, as a desk uses them."""

import pytest

import tallyrun as t
from desk import ISSUER, VENUE, Desk, in_seconds, open_desk
from devnet import eventually
from test_clearing_settler import SHARE, bare

CLEAN = "asset,bid,ask,pledge_limit\nUSD,1,1,9000.00\nS1,47.5,52.50,10\nS2,0.125,1250.00,\n"
CENT = 10**9
QUOTES = (
    t.Quote(t.CASH, CENT, CENT, 9_000_00),
    t.Quote(1, 47_50 * CENT, 52_50 * CENT, 10),
    t.Quote(2, 25 * CENT // 2, 1_250_00 * CENT, 0),
)


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    """Each test has members of its own."""
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        yield desk


def posting(desk: Desk, member: int, content: str | bytes, options: str = "") -> str:
    path = desk.network.folder / f"{member}.csv"
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return f"prices {path.name} --member {member} --good-for 1h {options}"


def prices_of(desk: Desk, member: int) -> t.PriceList:
    desk.fund({(299, t.CASH): 1})  # So that the read is no older than the last command.
    return desk.client.prices(member).prices


def test_a_file_of_prices_means_the_same_however_a_spreadsheet_saves_it(desk):
    european = (
        "Asset;Bid;Ask;Pledge limit\r\nusd;1;1;9000,00\r\nS1;47,5;52,5;10\r\nS2;0,125;1250;\r\n"
    )
    forms = [CLEAN, european, CLEAN.encode("utf-8-sig"), CLEAN.replace(",", "\t").encode("utf-16")]
    for member, content in enumerate(forms, 10):
        desk.run(posting(desk, member, content))
        assert prices_of(desk, member).quotes == QUOTES
    assert "S2     0.125  1250.00  0 S2" in desk.run("cover 10 --prices")


@pytest.mark.parametrize(
    ("content", "complaint"),
    [
        (CLEAN + "s1,1,2,\n", "line 5: asset: a row above has S1 too"),
        (CLEAN + "S3,1.2E+05,2,\n", "line 5: bid: `1.2E+05` is not an amount"),
        (CLEAN + "S3,1,#N/A,\n", "line 5: ask: `#N/A` is not an amount"),
        (CLEAN + "S3,1,,\n", "line 5: ask: it is empty"),
        (CLEAN + "S3,3,2,\n", "line 5: bid: it is above the ask"),
        (CLEAN + "S3,0,0,\n", "line 5: ask: at 0"),
        (CLEAN + "S3,1,1,250.00,\n", "line 5: it has 5 cells"),
        (CLEAN + "S3,1,2,5", "line 5: pledge_limit: the file stops in this cell"),
        (CLEAN + "NOPE,1,2,\n", "line 5: asset: no asset is `NOPE`"),
        (CLEAN + "id:5000,1,2,\n", "line 5: asset: there is no asset 5000"),
        ("asset,bid,ask\nS3,1,25", "line 2: ask: the file stops in this cell"),
        ("asset,bid,ask\nUSD,0.99,1\n", "line 2: bid: all prices are in USD"),
        ("asset;bid;ask\nS3;1.250;1.300\n", "line 2: bid: `1.250` may have three decimals"),
        ("asset,bid,offer\nS3,1,2\n", "line 1: the header lacks the column `ask`"),
        ("asset,bid,ask\n", "has no prices"),
        ("", "has no prices"),
    ],
)
def test_a_damaged_file_of_prices_is_refused_with_its_line_and_column(desk, content, complaint):
    assert complaint in desk.complaint(posting(desk, 20, content))
    assert prices_of(desk, 20).terms.number == 0


def test_a_file_that_is_cut_between_rows_does_not_pass_old_prices_off_as_new(desk):
    assert "--rows says 4" in desk.complaint(posting(desk, 21, CLEAN, "--rows 4"))
    desk.run(posting(desk, 21, CLEAN, "--rows 3"))
    cut = "asset,bid,ask\nS1,40,44\n"
    assert "lacks S2" in desk.complaint(posting(desk, 21, cut))
    desk.run(posting(desk, 21, cut, "--partial"))
    fallen = t.Quote(1, 40_00 * CENT, 44_00 * CENT, 10)
    assert prices_of(desk, 21).quotes == (QUOTES[0], fallen, QUOTES[2])
    desk.run(posting(desk, 21, cut, "--remove S2"))
    assert prices_of(desk, 21).quotes == (QUOTES[0], fallen)


@pytest.mark.parametrize(("member", "cash"), [(23, ()), (24, (t.Quote(t.CASH, 1, 1),))])
def test_a_house_recovers_from_a_poster_that_has_falsified_the_unit_and_the_limits(
    desk, member, cash
):
    desk.run(posting(desk, member, CLEAN))
    junk = (t.Quote(2, 1, 1, 10**9), t.Quote(3, 1, 1, 10**9))
    removed = () if cash else (t.CASH,)
    desk.send([t.PostPrices(member, 2, desk.date, (*cash, *junk), removed)], member)
    for words in (posting(desk, member, CLEAN), f"line --member {member} --to 1 --credit 5.00"):
        assert "not in the command line's unit" in desk.complaint(words)
    desk.run(posting(desk, member, CLEAN, "--afresh"))
    assert prices_of(desk, member).quotes == QUOTES


def test_more_prices_than_one_envelope_holds_are_posted_by_the_appointed_venue(desk):
    desk.send([t.CreateAsset(ISSUER, f"MORE{nth}", 0) for nth in range(1_000)], ISSUER)
    symbols = [*(f"S{nth}" for nth in range(1, 1_001)), *(f"MORE{nth}" for nth in range(1_000))]
    content = "asset,bid,ask\n" + "".join(f"{symbol},1,2\n" for symbol in symbols)
    words = posting(desk, 22, content, desk.key(VENUE))
    assert desk.run(words, (3,)).startswith("unauthorized")
    desk.run(f"upkeep appoint-poster --member 22 --venue {VENUE}")
    desk.run(words)
    prices = prices_of(desk, 22)
    assert len(prices.quotes) == 2_001 and prices.terms.good_until > in_seconds(3_000)


def test_a_line_shuts_out_the_members_without_one_unless_it_is_told_not_to(desk):
    desk.run(posting(desk, 30, CLEAN))
    debtors = " ".join(map(str, range(50, 70)))
    stranger = "book 1 S1 --from 130 --to 131 --cash 50.00 --settle-on " + str(desk.date)
    desk.run(f"line --member 30 --to {debtors} --credit 100.00 --unsecured-too")
    assert desk.outcome(stranger) == "matched"
    assert "with a credit of -12.50 USD" in desk.run("line --member 30 --to 50 --credit -12.50")
    assert desk.outcome(stranger) == "no_line"
    assert desk.run("cover 30").startswith("lines: 20\n")
    calls = desk.run("cover 30 --calls")
    assert calls.startswith("margin calls: 1\n") and "margin call: 12.50 USD" in calls
    desk.run("line --member 30 --to 50 --remove")
    assert desk.run("cover 30 --calls") == "margin calls: 0\n"


def test_obligations_shows_the_credit_that_no_line_secures(desk):
    desk.send(bare(140, 141, 700_00, desk.date) + bare(241, 140, 30_00, desk.date), VENUE)
    both = "member 40 gives member 41 30.00 USD\n  member 41 gives member 40 700.00 USD\n"
    desk.fund({(299, t.CASH): 1})
    height = f"--min-height {desk.client.min_height}"
    assert desk.run(f"obligations 40 {height}").endswith(both)
    assert desk.run("obligations 40 --unsecured") == f"unsecured credit:\n  {both}"
    desk.run(posting(desk, 41, CLEAN))
    desk.run("line --member 41 --to 40 --credit 1000.00")
    [left] = desk.json("obligations 40 --unsecured")["unsecured"]
    assert left == {"creditor": 40, "debtor": 41, "asset": 0, "amount": "3000"}


def test_a_fail_says_whether_it_lacks_cover_or_current_prices(desk):
    desk.send(bare(145, 146, 700_00, in_seconds(5)), VENUE)
    desk.run(posting(desk, 45, CLEAN))
    desk.run("line --member 45 --to 46 --credit -100.00")
    eventually(lambda: "we lack cover" in desk.run("obligations 46 --due"))
    desk.send([t.PostPrices(45, 2, 0, ())], 45)
    listed = desk.run(f"obligations 46 --due --min-height {desk.client.min_height}")
    assert "counterparty has let its prices expire" in listed and "lack cover" not in listed


def test_a_close_out_needs_the_governors_and_can_be_run_again(desk):
    desk.run(posting(desk, 80, CLEAN + f"S{SHARE},1,2,\n"))
    desk.run("line --member 80 --to 81 --credit 0")
    assert desk.outcome("pledge 9000.01 USD --account 181 --creditor 80") == "pledge_limit"
    desk.run("pledge 9000.00 USD --account 181 --creditor 80")
    due, later = bare(181, 180, 500_00, in_seconds(6)), bare(181, 180, 900_00, desk.date)
    desk.send(due + later, VENUE)
    assert desk.outcome("release 7600.01 USD --account 181 --creditor 80") == "uncovered"
    desk.run("release 7000.00 USD --account 181 --creditor 80")
    eventually(lambda: desk.owed(80, due=True))

    closing = f"close-out --member 80 --against 81 {desk.key(80)} --into"
    assert "is not the survivor" in desk.complaint(f"{closing} 280")
    desk.run("govern close-out --defaulter 81 --survivor 80")
    assert "closed out, and member 80 is the survivor" in desk.run("cover 81")
    assert "does not belong to member 80" in desk.complaint(f"{closing} 281")
    desk.run(f"{closing} 280")
    assert "nothing is left to send" in desk.run(f"{closing} 280")
    assert "1002000.00 USD" in desk.run("account 280")
    assert [it["obligation"]["id"] for it in desk.json("obligations 80")["obligations"]] == [
        later[0].net.hex()
    ]


def test_saved_prices_verify_and_altered_ones_do_not(desk):
    desk.run(posting(desk, 90, CLEAN))
    saved = desk.run("cover 90 --prices --json")
    path = desk.network.folder / "saved.json"
    path.write_text(saved)
    assert "prices of member 90" in desk.run("verify saved.json")
    path.write_text(saved.replace(str(47_50 * CENT), str(48_50 * CENT)))
    assert "does not verify" in desk.complaint("verify saved.json")


def test_before_protocol_3_the_commands_say_what_they_need(tmp_path):
    with open_desk(tmp_path, "--no-settler", "--protocol", "2") as old:
        for words in ("cover", "line --member 1 --to 2 --credit 0", posting(old, 1, CLEAN)):
            assert "need protocol version 3" in old.complaint(words)
