"""Behind a pooler, a failover changes the exporter's server between any two of its transactions.

A copy of the database stands for a standby that has fallen behind.
"""

import contextlib
import subprocess
from urllib.parse import urlsplit

import pytest

import tallyrun as t
from desk import open_desk
from devnet import PATIENCE, eventually
from exports import take_back_to_format_11
from pooler import pooler_of
from readers import Postgres, ask

GATE = """
    CREATE SEQUENCE gate;
    CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT (SELECT is_called FROM gate) LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER gate AFTER UPDATE ON {}
        INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.height >= {}) EXECUTE FUNCTION wait()"""
AT_THE_GATE = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


@pytest.fixture
def primary(desk, postgres):
    desk.run(f"export --once --postgres {(database := postgres.create())}")
    return database


@pytest.fixture
def standby(primary):
    name = urlsplit(primary).path[1:]
    ask(primary.replace(name, "postgres"), f"CREATE DATABASE {name}_copy TEMPLATE {name}")
    return f"{primary}_copy"


def pay(desk) -> tuple[int, int]:
    """Gives 1,000 cents of account 101's to a new account. Returns that, and the height."""
    [payee] = desk.empty_accounts(1)
    return payee, desk.send([t.Transfer(101, payee, t.CASH, 1_000)], 1)[0].height


def assert_cash_is_the_ledgers(desk, database, payee):
    for account in 101, payee:
        shown = ask(
            database, f"SELECT amount FROM balances WHERE account = {account} AND asset = 0"
        )
        assert shown == str(desk.holdings(account)[t.CASH])


def export_across_a_failover(desk, primary, standby, until, commits=1):
    """The server changes while so many commits wait at the gate."""
    with (
        pooler_of(primary) as pooler,
        desk.start(f"export --until {until} --postgres {pooler.url}") as exporter,
    ):
        try:
            eventually(lambda: ask(primary, AT_THE_GATE) == str(commits))
            pooler.fail_over_to(standby)
            ask(primary, "SELECT nextval('gate')")
            assert exporter.wait(PATIENCE) == 0
        finally:
            exporter.kill()


def test_no_fold_passes_over_heights_that_a_failover_has_lost(desk, primary, standby):
    payee, height = pay(desk)
    ask(primary, GATE.format("progress", height))
    export_across_a_failover(desk, primary, standby, height)
    notes = desk.complaint(f"export --once --postgres {standby}", 0)
    assert_cash_is_the_ledgers(desk, standby, payee)
    assert "balances" not in notes


def test_no_run_is_visible_whose_rows_went_to_another_server(desk, primary, standby):
    payee, height = pay(desk)
    before = ask(primary, "SELECT height FROM progress")
    ask(primary, GATE.format("shards", int(before) + 1))
    export_across_a_failover(desk, primary, standby, height, commits=8)
    assert ask(primary, "SELECT height FROM progress") == before
    assert_cash_is_the_ledgers(desk, standby, payee)


def test_a_memory_of_epochs_that_was_lost_is_stored_with_the_next_run(desk, primary):
    def wait_for_a_run():
        _, height = pay(desk)
        eventually(lambda: int(ask(primary, "SELECT height FROM progress")) >= height)

    with desk.start(f"export --postgres {primary}", stdout=subprocess.DEVNULL) as exporter:
        try:
            wait_for_a_run()
            ask(primary, "DELETE FROM memory")
            wait_for_a_run()
        finally:
            exporter.kill()
    assert ask(primary, "SELECT count(*) FROM memory") == "1"


@pytest.mark.parametrize("part", ["", "--member 1"], ids=["whole", "part"])
def test_balances_that_an_earlier_release_has_spoilt_are_corrected(desk, postgres, part):
    payee, _ = pay(desk)
    export = f"export --once {part} --postgres {(database := postgres.create())}"
    desk.run(export)
    ask(database, "UPDATE folded SET amount = amount + 1000 WHERE (account, asset) = (101, 0)")
    ask(database, f"DELETE FROM folded WHERE account = {payee}")
    take_back_to_format_11(database)
    notes = desk.complaint(export, 0)
    assert_cash_is_the_ledgers(desk, database, payee)
    assert "corrected 2 balances" in notes
    assert "balances" not in desk.complaint(export, 0)


def test_folds_that_are_ahead_of_the_postings_are_taken_back(desk, primary):
    payee, height = pay(desk)
    ask(primary, f"UPDATE shards SET height = {height} WHERE task = 'fold'")
    desk.run(f"export --once --postgres {primary}")
    assert_cash_is_the_ledgers(desk, primary, payee)


def test_a_database_that_lacks_the_rows_of_a_visible_run_is_refused(desk, primary):
    ask(primary, "UPDATE shards SET height = height - 1 WHERE (task, shard) = ('write', 3)")
    assert "lacks transactions" in desk.complaint(f"export --once --postgres {primary}")
