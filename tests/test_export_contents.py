"""What the export's views show of instructions and nets. Each test has its own members."""

import contextlib

import pytest

import tallyrun as t
from desk import VENUE, in_seconds, open_desk
from devnet import PATIENCE, eventually
from exports import snapshot, take_back_to_format_11, take_snapshots_often
from readers import Postgres, ask


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        take_snapshots_often(desk)
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres("autovacuum=off")) as postgres:
        yield postgres


def side(member: int, other: int, trade: str, until: int, account: int = 0) -> t.Instruction:
    """The member with the lower number sells."""
    way = t.Side.DELIVER if member < other else t.Side.RECEIVE
    return t.Instruction(member, way, account or member, other, 5, 1, 500, trade, until)


def outcomes(desk, transactions, party: int) -> list[str]:
    envelope = desk.client.sign(transactions, [t.SecretKey.development(party)])
    return list(desk.client.submit(envelope, timeout=PATIENCE).outcomes)


def moment(time: int) -> str:
    return f"'epoch'::timestamptz + '{time} ms'"


def wait_until_unused(books: str) -> None:
    sessions = "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()"
    eventually(lambda: ask(books, sessions) == "1")


def rows_read(books: str) -> int:
    """A session has reported its reads by the time that it ends."""
    wait_until_unused(books)
    counts = """SELECT (SELECT sum(seq_tup_read) FROM pg_stat_user_tables)
                     + (SELECT sum(idx_tup_read) FROM pg_stat_user_indexes)"""
    return int(ask(books, counts))


@pytest.mark.parametrize("migrates", [False, True], ids=["new", "migrated"])
def test_an_instruction_from_before_a_snapshot_keeps_its_reference(desk, postgres, migrates):
    trade, books = f"T-{migrates}@{desk.date}", postgres.create()
    desk.send([t.Entry("OURS", False, side(1, 2, trade, desk.date))], 1)
    desk.run(f"export --once --postgres {books} --snapshot {snapshot(desk)}")
    if migrates:
        take_back_to_format_11(books)
    desk.send([t.Entry("THEIRS", False, side(2, 1, trade, desk.date))], 2)
    desk.run(f"export --once --postgres {books}")
    lines = ask(books, "SELECT DISTINCT account, reference FROM statement ORDER BY 1")
    assert lines.split() == ["1|OURS", "2|THEIRS"]


def test_an_opening_time_that_a_migration_has_guessed_hides_no_later_block(desk, postgres):
    export = f"export --once --member 6 --postgres {(books := postgres.create())}"
    desk.run(f"{export} --snapshot {snapshot(desk)}")
    time = desk.send([t.Transfer(6, 7, t.CASH, 1)], 6)[0].proof.checkpoint.time
    ask(books, "UPDATE progress SET opening_time = now() + '1 min'")
    desk.run(export)
    then = f"balances_at({moment(time)})"
    cash = ask(books, f"SELECT amount FROM {then} WHERE (account, asset) = (6, 0)")
    assert cash == str(desk.holdings(6)[t.CASH])


def test_a_part_has_the_counterpartys_first_attempt_whatever_it_failed_for(desk, postgres):
    export = f"export --once --member 3 --postgres {(books := postgres.create())}"
    desk.send([side(3, 4, trade, desk.date) for trade in "ABCD"], 3)
    desk.send([side(4, 5, "OTHER", desk.date)], 4)
    quotas = f"--accounts 99 --holdings 99999 --assets 1 --instructions 1 --work-per-day {10**9}"
    desk.run(f"govern set-quotas 4 {quotas}")
    attempts = [
        side(4, 3, "A", desk.date),
        side(4, 3, "B", in_seconds(-60)),
        side(4, 3, "C", in_seconds(40 * 86_400)),
        side(4, 3, "D", desk.date, account=10**9),
    ]
    outcomes(desk, attempts, party=5)
    desk.run(export)
    expected = ["instructions_quota", "validity_ended", "too_far_ahead", "unknown_account"]
    for _ in range(2):
        assert outcomes(desk, attempts, party=4) == expected
    desk.run(export)
    assert ask(books, "SELECT status FROM failed_instructions ORDER BY trade").split() == expected
    assert ask(books, "SELECT count(*) FROM transactions WHERE member = 4") == "4"


def test_a_clearing_houses_trades_are_not_read_again_for_each_of_its_nets(desk, postgres):
    house, *accounts = desk.empty_accounts(*[8] * 1_001)
    ways = [way for account in accounts for way in [(house, account), (account, house)]]
    bookings = [t.Book(*way, 5, 10, t.CASH, 500, desk.date) for way in ways * 5]
    time = max(sent.proof.checkpoint.time for sent in desk.send(bookings, VENUE))
    eventually(lambda: desk.client.account(0).proof.checkpoint.time > time)
    desk.run(f"export --once --postgres {(books := postgres.create())}")
    ask(books, "ANALYZE")

    before = rows_read(books)
    terms = f"S5 --at {time} --ex-date {time + 1} --rate 0.01 --from 1 --event Q1"
    desk.run(f"entitlements {terms} --out dividend --postgres {books}")
    trades = ask(books, "SELECT count(*) FROM obligation_trades WHERE kind = 'book'")
    assert int(trades) == len(bookings)
    assert rows_read(books) - before < 50 * len(bookings)


def test_the_balances_of_a_part_that_was_empty_are_not_read_for_each_new_one(desk, postgres):
    desk.run("keys new new.key --development 102")
    desk.run(f"govern admit-party new member {desk.run('keys prove new.key --admission member')}")
    export = f"export --once --member 102 --postgres {(books := postgres.create())}"
    desk.run(f"{export} --snapshot {snapshot(desk)}")
    ask(books, "VACUUM ANALYZE")
    desk.fund({(account, t.CASH): 1 for account in desk.empty_accounts(*[102] * 2_000)})
    desk.run(export)
    assert rows_read(books) < 100 * 2_000
    assert int(ask(books, "SELECT pg_stat_get_numscans('folded'::regclass)")) < 100
    assert ask(books, "SELECT count(*), sum(amount) FROM folded") == "2000|2000"
