"""An exporter gets along with the database's readers, and with other exporters."""

import contextlib
import re
import signal
import subprocess
from urllib.parse import urlsplit

import pytest

from desk import open_desk
from devnet import PATIENCE, eventually
from exports import copy_of, take_back_to_format_11
from known_issue import KnownIssue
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


def test_readers_in_opposite_orders_cannot_put_a_migration_off_for_ever(desk, books, tmp_path):
    take_back_to_format_11(books)
    views, log = ["balances", "transactions"], tmp_path / "log"
    with contextlib.ExitStack() as stack, log.open("a") as errors:
        for nth, order in enumerate([views, views[::-1]] * 3):
            reads = "".join(f"SELECT count(*), pg_sleep(0.1) FROM {view};\n" for view in order)
            (script := tmp_path / f"{nth}.sql").write_text(f"BEGIN;\n{reads}COMMIT;\n" * 2_000)
            command = ["psql", books, "-vVERBOSITY=sqlstate", "-XAtqf", script]
            reader = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors)
            stack.enter_context(reader)
            stack.callback(reader.kill)
            assert reader.stdout.readline()
        with exporting(desk, f"{books} --until 1") as exporter:
            assert exporter.wait(2 * PATIENCE) == 0
    # A deadlock, and the rest of its transaction.
    assert set(re.findall(r"ERROR: +(\w{5})", log.read_text())) <= {"40P01", "25P02"}


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="EX51")
def test_a_server_that_hangs_behind_a_pooler_is_left_and_ends_a_reader(desk, books):
    server = urlsplit(books).netloc.split("@")[1]
    with (
        host_that_can_hang(books) as (host, hung),
        pooler_of(books.replace(server, host), size=30) as pooler,
        contextlib.ExitStack() as stack,
    ):
        hosts = urlsplit(pooler.url).netloc.split("@")[1] + f",{server}"
        url = f"{books.replace(server, hosts)}?connect_timeout=5"
        time = desk.client.account(0).proof.checkpoint.time
        dividend = f"entitlements S1 --at {time} --rate 1 --from 0 --out hung --postgres {url}"
        exporter = stack.enter_context(exporting(desk, url))
        assert_it_goes_on(desk, books, exporter)
        with locked(books, "obligation_events"):
            reader = stack.enter_context(running(desk, dividend, stderr=subprocess.PIPE))
            waiting_for(books, "obligation_events")
            hung.set()
        _, height = pay(desk)
        # Without a pooler, both notice within twice their `connect_timeout`.
        with contextlib.suppress(subprocess.TimeoutExpired):
            exporter.wait(20)
        assert exporter.poll() is None
        if reader.poll() is None or ask(books, f"SELECT height < {height} FROM progress") == "t":
            raise KnownIssue
        assert_it_goes_on(desk, books, exporter)
        assert "check the URL" in reader.communicate(timeout=PATIENCE)[1]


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
