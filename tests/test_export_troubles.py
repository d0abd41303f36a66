"""The export outlasts the ordinary troubles of its database, its pooler and other exporters."""

import contextlib
import fcntl
import select
import signal
import socket
import socketserver
import subprocess
import threading
from urllib.parse import urlsplit

import pytest

import tallyrun as t
from desk import open_desk
from devnet import PATIENCE, eventually
from exports import copy_of
from pooler import pooler_of
from readers import Postgres, ask, load
from test_export_connections import every_session
from test_export_failover import assert_cash_is_the_ledgers, pay

IMPATIENT = "?connect_timeout=4"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres("wal_level=logical")) as postgres:
        yield postgres


@pytest.fixture(scope="module")
def opened(desk, postgres):
    desk.run(f"export --once --postgres {(database := postgres.create())}")
    return database


@pytest.fixture
def books(opened):
    return copy_of(opened)


@contextlib.contextmanager
def running(desk, words: str, **pipes):
    with desk.start(words, **pipes) as command:
        try:
            yield command
        finally:
            command.kill()


def exporting(desk, words: str, **pipes):
    return running(desk, f"export --postgres {words}", **pipes)


def assert_it_goes_on(desk, books, exporter) -> None:
    payee, height = pay(desk)
    reached = f"SELECT height >= {height} FROM progress"
    eventually(lambda: exporter.poll() is not None or ask(books, reached) == "t")
    assert exporter.poll() is None
    assert_cash_is_the_ledgers(desk, books, payee)


@contextlib.contextmanager
def locked(books: str, tables: str):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["psql", books, "-XAtq"], **pipes) as psql:
        print(f"BEGIN; LOCK {tables}; SELECT 'locked';", file=psql.stdin, flush=True)
        assert psql.stdout.readline() == "locked\n"
        yield


def waiting_for(books: str, table: str) -> list[str]:
    query = f"SELECT pid FROM pg_locks WHERE NOT granted AND relation = '{table}'::regclass"
    return eventually(lambda: ask(books, query)).split()


@contextlib.contextmanager
def host_that_can_hang(books: str):
    """A way to the server, and an event after which it takes connections and says nothing."""
    server, hung = urlsplit(books), threading.Event()

    def relay(client: socket.socket, *_) -> None:
        with contextlib.suppress(OSError):
            with socket.create_connection((server.hostname, server.port)) as upstream:
                while not hung.is_set():
                    for source in select.select([client, upstream], [], [], 0.05)[0]:
                        if not (data := source.recv(1 << 16)):
                            return
                        if not hung.is_set():
                            (upstream if source is client else client).sendall(data)
            while client.recv(1 << 16):
                pass

    class Host(socketserver.ThreadingTCPServer):
        request_queue_size = 64

    with Host(("127.0.0.1", 0), relay) as host:
        threading.Thread(target=host.serve_forever).start()
        try:
            yield f"127.0.0.1:{host.server_address[1]}", hung
        finally:
            host.shutdown()


def test_two_exporters_get_by_with_a_pool_of_one_session(desk, books):
    with (
        pooler_of(books, size=1) as pooler,
        exporting(desk, pooler.url) as first,
        exporting(desk, f"{pooler.url} --once") as second,
    ):
        assert second.wait(PATIENCE) == 0
        assert_it_goes_on(desk, books, first)


def test_two_exporters_do_not_undo_each_others_slow_runs_for_ever(desk, books):
    slow = """
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(0.2); RETURN NULL; END';
        CREATE TRIGGER slow AFTER UPDATE ON shards FOR EACH ROW
            WHEN (NEW.task = 'write' AND NEW.height > OLD.height) EXECUTE FUNCTION dawdle()"""
    ask(books, slow)
    with (
        pooler_of(books, size=1) as pooler,
        exporting(desk, pooler.url) as first,
        exporting(desk, pooler.url),
    ):
        assert_it_goes_on(desk, books, first)


def test_no_run_is_visible_of_which_another_exporter_has_written_a_share(desk, books):
    """Once, a trigger plays a rival that takes over and writes other blocks of the same heights."""
    payee, _ = pay(desk)
    rival = """
        CREATE SEQUENCE once;
        CREATE FUNCTION take_over() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF EXISTS (SELECT FROM written_transactions WHERE height > OLD.height AND quantity > 0)
               AND nextval('once') = 1 THEN
                UPDATE shards SET turn = 1 WHERE task = 'write';
                DELETE FROM written_transactions WHERE height > OLD.height;
            END IF;
            RETURN NULL; END $$;
        CREATE TRIGGER rival AFTER UPDATE ON progress FOR EACH ROW EXECUTE FUNCTION take_over()"""
    ask(books, rival)
    assert "another exporter" in desk.complaint(f"export --once --postgres {books}", 0)
    assert_cash_is_the_ledgers(desk, books, payee)


def test_a_pooler_can_be_paused_just_after_a_run_has_locked_the_height(desk, books):
    slow = """
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
        CREATE TRIGGER slow AFTER UPDATE ON progress EXECUTE FUNCTION dawdle()"""
    ask(books, slow)
    sleeping = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    with pooler_of(books) as pooler, exporting(desk, pooler.url) as exporter:
        eventually(lambda: ask(books, f"{sleeping} AND datname = current_database()"))
        pooler.command("PAUSE books")
        pooler.command("RESUME books")
        assert_it_goes_on(desk, books, exporter)


def test_a_statement_that_is_given_up_while_it_is_prepared_does_not_stay_in_the_pool(desk, books):
    ask(books, "UPDATE shards SET height = 0 WHERE task = 'fold'")
    ask(books, "UPDATE folded SET amount = opening WHERE amount <> opening")
    with pooler_of(books) as pooler, contextlib.ExitStack() as locks:
        locks.enter_context(locked(books, "folded, memory"))
        with exporting(desk, f"{pooler.url} --once", stderr=subprocess.PIPE) as exporter:
            waiting_for(books, "folded")
            ask(books, f"SELECT pg_cancel_backend({waiting_for(books, 'memory')[0]})")
            assert "waiting" in exporter.stderr.readline()
            locks.close()
            assert exporter.wait(PATIENCE) == 0
        assert every_session(pooler.url) == {"left:"}


def test_a_statement_that_another_program_has_left_in_the_pool_does_not_end_it(desk, books):
    with pooler_of(books, size=1) as pooler:
        ask(pooler.url, "PREPARE s0 AS SELECT")
        desk.run(f"export --once --postgres {pooler.url}")


def test_an_exporter_that_has_frozen_in_a_copy_does_not_lock_out_the_next(desk, books):
    with contextlib.ExitStack() as lock:
        lock.enter_context(locked(books, "written_envelopes IN SHARE MODE"))
        payee, _ = pay(desk)
        with exporting(desk, books) as frozen:
            waiting_for(books, "written_envelopes")
            frozen.send_signal(signal.SIGSTOP)
            lock.close()
            with exporting(desk, f"{books}{IMPATIENT} --once") as successor:
                assert successor.wait(PATIENCE) == 0
            assert_cash_is_the_ledgers(desk, books, payee)
            frozen.send_signal(signal.SIGCONT)
            assert_it_goes_on(desk, books, frozen)


def test_nor_does_one_that_has_frozen_while_it_saved_the_users_memory(desk, books):
    [memory] = desk.network.folder.glob("tallyrun/*.memory")
    with open(memory.with_suffix(".lock")) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        _, height = pay(desk)
        with exporting(desk, f"{books} --once") as successor:
            assert successor.wait(PATIENCE) == 0
    asides = memory.with_suffix(".aside").glob("?" * 16)
    aside = max(asides, key=lambda it: load(it.read_bytes().hex()).height)
    saved = aside.read_bytes()
    assert load(saved.hex()).height >= height
    aside.write_bytes(b"damaged")
    assert aside.name in desk.complaint("account 0")
    aside.write_bytes(saved)
    pay(desk)
    desk.run(f"export --once --postgres {books}")
    assert not aside.exists()


def test_a_host_that_hangs_is_left_for_the_next_and_ends_a_reader(desk, books):
    with host_that_can_hang(books) as (host, hung):
        both = books.replace("@", f"@{host},") + IMPATIENT
        time = desk.client.account(0).proof.checkpoint.time
        terms = f"S1 --at {time} --rate 1 --from 0 --event Q1"
        dividend = f"entitlements {terms} --out hung --postgres {both}"
        with exporting(desk, both) as exporter, contextlib.ExitStack() as lock:
            assert_it_goes_on(desk, books, exporter)
            lock.enter_context(locked(books, "obligation_events"))
            with running(desk, dividend, stderr=subprocess.PIPE) as reader:
                waiting_for(books, "obligation_events")
                hung.set()
                lock.close()
                assert_it_goes_on(desk, books, exporter)
                assert "no answer within 4 s" in reader.communicate(timeout=PATIENCE)[1]


def test_all_tables_may_be_in_a_publication(desk, postgres):
    ask(books := postgres.create(), "CREATE PUBLICATION warehouse FOR ALL TABLES")
    sale = t.Instruction(1, t.Side.DELIVER, 101, 2, 5, 1, 1, "PUBLISHED", desk.date)
    booking = t.Book(101, 201, 5, 1, t.CASH, 1, desk.date)
    for changes in [sale, t.Freeze(1)], [sale.cancellation, t.Unfreeze(1)]:
        desk.send([booking, *changes], 1)
        payee, _ = pay(desk)
        desk.run(f"export --once --postgres {books}")
        assert_cash_is_the_ledgers(desk, books, payee)


def test_it_waits_out_a_lock_a_closed_database_and_a_refused_login(desk, postgres):
    server = urlsplit(books := postgres.create())
    name = server.path[1:]
    admin = books.replace(name, "postgres")
    ask(admin, f"CREATE USER ann PASSWORD 'one'; ALTER DATABASE {name} OWNER TO ann")
    ask(admin, "ALTER USER ann SET lock_timeout = 1")
    own = books.replace(f"{server.username}:{server.password}", "ann:one")
    ask(admin, "ALTER USER ann CONNECTION LIMIT 0")
    cut = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'ann'"
    with exporting(desk, own, stderr=subprocess.PIPE) as exporter:
        assert "too many connections" in exporter.stderr.readline()
        ask(admin, "ALTER USER ann CONNECTION LIMIT -1")
        eventually(lambda: ask(books, "SELECT to_regclass('progress')"))
        with locked(books, "written_transactions IN SHARE MODE"):
            pay(desk)
            waiting_for(books, "written_transactions")
        assert_it_goes_on(desk, books, exporter)
        for change, (bad, good), complaint in [
            (f"ALTER DATABASE {name} ALLOW_CONNECTIONS", ("false", "true"), "accepting"),
            ("ALTER USER ann PASSWORD", ("'two'", "'one'"), "password"),
        ]:
            ask(admin, f"{change} {bad}")
            ask(admin, cut)
            assert any(complaint in line for line in exporter.stderr)
            ask(admin, f"{change} {good}")
            assert_it_goes_on(desk, books, exporter)
