"""An exporter gets along with the database's readers, and with other exporters."""

import contextlib
import signal
import subprocess
from itertools import permutations
from urllib.parse import urlsplit

import pytest

from desk import open_desk
from devnet import PATIENCE, eventually
from exports import copy_of, take_back_to_format_11
from pooler import pooler_of
from readers import Postgres, ask
from test_export_failover import pay
from test_export_troubles import (
    assert_it_goes_on,
    exporting,
    host_that_can_hang,
    locked,
    running,
    waiting_for,
)


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler", "--validators", "1") as desk:
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


@pytest.fixture(scope="module")
def opened(desk, postgres):
    desk.run(f"export --until 1 --postgres {(database := postgres.create())}")
    return database


@pytest.fixture
def books(opened):
    return copy_of(opened)


@pytest.mark.parametrize("order", [("signers", "obligations"), ("governance", "balances")])
def test_a_migration_deadlocks_with_no_reader(desk, books, order):
    first, second = order
    take_back_to_format_11(books)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["psql", books, "-XAtq", "-vON_ERROR_STOP=1"], **pipes) as reader:
        print(f"BEGIN; SELECT count(*) FROM {first};", file=reader.stdin, flush=True)
        assert reader.stdout.readline()
        with exporting(desk, f"{books} --until 1", stderr=subprocess.PIPE) as exporter:
            eventually(lambda: ask(books, "SELECT pid FROM pg_locks WHERE NOT granted"))
            reader.communicate(f"SELECT count(*) FROM {second}; COMMIT;", PATIENCE)
            assert reader.returncode == 0
            assert "deadlock" not in exporter.communicate(timeout=PATIENCE)[1]
            assert exporter.returncode == 0


@contextlib.contextmanager
def restless_readers(books, folder, orders):
    """Gives the file that has their errors."""
    with contextlib.ExitStack() as stack, (log := folder / "log").open("a") as errors:
        for nth, order in enumerate(orders):
            reads = "".join(f"SELECT count(*), pg_sleep(0.1) FROM {view};\n" for view in order)
            (script := folder / f"{nth}.sql").write_text(f"BEGIN;\n{reads}COMMIT;\n" * 2_000)
            command = ["psql", books, "-vVERBOSITY=sqlstate", "-XAtqf", script]
            reader = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors)
            stack.enter_context(reader)
            stack.callback(reader.kill)
            assert reader.stdout.readline()
        yield log


OPPOSITE_ORDERS = list(permutations(["balances", "transactions"])) * 3
ALL_ORDERS = list(permutations(["balances", "transactions", "obligations"]))


@pytest.mark.parametrize("orders", [OPPOSITE_ORDERS, ALL_ORDERS], ids=["two", "three"])
def test_readers_in_opposite_orders_neither_put_a_migration_off_nor_fail(
    desk, books, tmp_path, orders
):
    take_back_to_format_11(books)
    with (
        restless_readers(books, tmp_path, orders) as log,
        exporting(desk, f"{books} --until 1") as exporter,
    ):
        assert exporter.wait(2 * PATIENCE) == 0
    assert log.read_text() == ""


def test_with_a_single_session_a_migration_gets_past_such_readers_too(desk, books, tmp_path):
    take_back_to_format_11(books)
    with (
        restless_readers(books, tmp_path, OPPOSITE_ORDERS),
        pooler_of(books, size=1) as pooler,
        exporting(desk, f"{pooler.url} --until 1") as exporter,
    ):
        assert exporter.wait(2 * PATIENCE) == 0


def dividend(desk, url: str) -> str:
    time = desk.client.account(0).proof.checkpoint.time
    terms = f"S1 --at {time} --rate 1 --from 0 --event Q1 --out dividend-{time}"
    return f"entitlements {terms} --postgres {url}"


@pytest.mark.parametrize("way_on", ["a second host", "the pooler's standby"])
def test_a_server_that_hangs_behind_a_pooler_is_left_and_ends_a_reader(desk, books, way_on):
    server, standby = urlsplit(books).netloc.split("@")[1], copy_of(books)
    with (
        host_that_can_hang(books) as (host, hung),
        pooler_of(books.replace(server, host), size=30) as pooler,
        contextlib.ExitStack() as stack,
    ):
        hosts = urlsplit(pooler.url).netloc.split("@")[1] + f",{server}"
        url = books.replace(server, hosts) if way_on == "a second host" else pooler.url
        words = dividend(desk, f"{url}?connect_timeout=5&application_name=reader")
        exporter = stack.enter_context(exporting(desk, f"{url}?connect_timeout=5"))
        assert_it_goes_on(desk, books, exporter)
        with locked(books, "obligation_events"):
            reader = stack.enter_context(running(desk, words, stderr=subprocess.PIPE))
            waiting_for(books, "obligation_events")
            sessions = "application_name = 'reader' AND state = 'idle in transaction'"
            eventually(lambda: ask(books, f"SELECT pid FROM pg_stat_activity WHERE {sessions}"))
            with locked(books, "progress IN EXCLUSIVE MODE"):
                waiting_for(books, "progress")
                hung.set()
        if way_on != "a second host":
            pooler.fail_over_to(books := standby)
        assert_it_goes_on(desk, books, exporter)
        assert "check the URL" in reader.communicate(timeout=PATIENCE)[1]


def test_a_reader_that_has_a_pools_only_session_waits_for_its_slow_query(desk, books):
    with pooler_of(books, size=1) as pooler, contextlib.ExitStack() as lock:
        words = dividend(desk, f"{pooler.url}?connect_timeout=4")
        pay(desk)
        desk.run(f"export --once --postgres {books}")
        lock.enter_context(locked(books, "obligation_events"))
        with running(desk, words) as reader:
            waiting_for(books, "obligation_events")
            has_waited = "SELECT true FROM pg_locks WHERE now() - waitstart > '10 s'"
            eventually(lambda: ask(books, has_waited))
            lock.close()
            assert reader.wait(PATIENCE) == 0


def test_a_slow_step_that_fills_each_of_two_pools_is_finished_in_the_end(desk, books):
    slow = """
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(7); RETURN NULL; END';
        CREATE TRIGGER slow AFTER UPDATE ON progress FOR EACH ROW
            WHEN (NEW.height > OLD.height) EXECUTE FUNCTION dawdle()"""
    ask(books, slow)
    with pooler_of(books, size=1) as first, pooler_of(books, size=1) as second:
        url = first.url.replace("@", f"@{urlsplit(second.url).netloc.split('@')[1]},")
        with exporting(desk, f"{url}?connect_timeout=2 --until 2") as exporter:
            assert exporter.wait(2 * PATIENCE) == 0


def test_one_that_has_frozen_in_its_folds_is_ended_with_two_sessions_to_spare(desk, books):
    ask(books, "UPDATE shards SET height = 0 WHERE task = 'fold'")
    ask(books, "UPDATE folded SET amount = opening WHERE amount <> opening")
    with pooler_of(books, size=10) as pooler, contextlib.ExitStack() as lock:
        lock.enter_context(locked(books, "folded IN SHARE MODE"))
        with exporting(desk, f"{pooler.url} --until 1") as frozen:
            eventually(lambda: len(waiting_for(books, "folded")) == 8)
            in_transactions = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
            eventually(lambda: ask(books, in_transactions) == "8")
            frozen.send_signal(signal.SIGSTOP)
            lock.close()
            with exporting(desk, f"{pooler.url}?connect_timeout=2 --until 2") as successor:
                assert successor.wait(PATIENCE) == 0
    assert ask(books, "SELECT DISTINCT height FROM shards") == "2"


def test_a_spare_without_enough_connections_takes_no_turn(desk, books):
    turn = ask(books, turns := "SELECT max(turn) FROM shards")
    with (
        pooler_of(books, clients=10) as pooler,
        exporting(desk, pooler.url, stderr=subprocess.PIPE) as spare,
    ):
        assert "no more connections" in spare.stderr.readline()
    assert ask(books, turns) == turn


def test_a_pooler_that_is_full_at_the_start_is_waited_for(desk, books):
    with (
        pooler_of(books, clients=2) as pooler,
        locked(pooler.url, "keys"),
        locked(pooler.url, "assets"),
        exporting(desk, pooler.url, stderr=subprocess.PIPE) as exporter,
    ):
        assert "waiting: PostgreSQL: no more connections" in exporter.stderr.readline()


def test_once_keeps_its_goal_when_it_has_lost_its_turn(desk, books):
    """A trigger plays a follower that takes the turn back in each of the spare's runs."""
    follower = """
        CREATE FUNCTION take_back() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.turn := 1; RETURN NEW; END';
        CREATE TRIGGER follower BEFORE UPDATE ON shards FOR EACH ROW
            WHEN (NEW.task = 'write' AND NEW.height > OLD.height
                  AND current_setting('application_name') = 'spare')
            EXECUTE FUNCTION take_back()"""
    ask(books, follower)
    pay(desk)
    with exporting(desk, f"{books}?application_name=spare --once", stderr=subprocess.PIPE) as once:
        assert "another exporter" in once.stderr.readline()
        once.send_signal(signal.SIGSTOP)
        desk.run(f"export --until {pay(desk)[1]} --postgres {books}")
        pay(desk)
        once.send_signal(signal.SIGCONT)
        assert once.wait(PATIENCE) == 0


@pytest.mark.parametrize("lost", ["opening", "migration"])
def test_what_it_began_with_is_done_again_after_a_failover(desk, postgres, books, lost):
    standby = postgres.create() if lost == "opening" else copy_of(books)
    if lost == "migration":
        take_back_to_format_11(standby)
    with pooler_of(books) as pooler, exporting(desk, pooler.url) as exporter:
        eventually(lambda: ask(books, "SELECT height > 1 FROM progress") == "t")
        pooler.fail_over_to(standby)
        is_new = "SELECT true FROM pg_attribute WHERE attname = 'turn'"
        eventually(lambda: exporter.poll() is not None or ask(standby, is_new))
        assert_it_goes_on(desk, standby, exporter)
