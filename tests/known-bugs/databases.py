"""What the export's checks share: a development network, PostgreSQL, PgBouncer and the exporter.

Everything listens on 127.0.0.1, on free ports from $FIRST_PORT (25000) on, and lives in one temporary folder.
"""

import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

TALLYRUN = os.path.abspath(os.environ.get("TALLYRUN", "target/release/tallyrun"))
CONTROL = "--control" in sys.argv
PG = (
    sorted(glob.glob("/usr/lib/postgresql/*/bin"))
    or [os.path.dirname(shutil.which("initdb") or "")]
)[-1]
AS_SERVER = {"user": "postgres", "group": "postgres"} if os.geteuid() == 0 else {}
ENV = {name: it for name, it in os.environ.items() if not name.startswith(("PG", "TALLYRUN_"))}
VENUE, ISSUER = 100, 101


def wait_for(attempt, seconds=60, pause=0.1):
    """The first true result, or else the last."""
    end = time.monotonic() + seconds
    while not (result := attempt()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def need(result, what):
    if not result:
        raise RuntimeError(what)
    return result


def in_seconds(seconds):
    return int((time.time() + seconds) * 1000)


def ask(url, sql, check=True, **variables):
    done = subprocess.run(
        [f"{PG}/psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-d", url, "-c", sql],
        capture_output=True,
        text=True,
        env=ENV | variables,
        timeout=120,
    )
    need(not check or done.returncode == 0, f"{sql}: {done.stderr}")
    return done.stdout.strip()


def rows(url, sql):
    return json.loads(ask(url, f"SELECT coalesce(json_agg(found), '[]') FROM ({sql}) AS found"))


def height(url):
    return int(ask(url, "SELECT height FROM progress", check=False) or 0)


class Rig:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="export-check-"))
        self.folder.chmod(0o755)
        self.children, self.servers, self.client = [], [], None
        self.first = self.next_port = int(os.environ.get("FIRST_PORT", 25000))

    def port(self):
        while True:
            self.next_port += 1
            with socket.socket() as probe:
                try:
                    probe.bind(("127.0.0.1", self.next_port))
                    return self.next_port
                except OSError:
                    pass

    def spawn(self, command, **options):
        log = self.folder / f"log-{len(self.children)}"
        with open(log, "w") as file:
            options = {"stdout": file, "stderr": file, "env": ENV, "cwd": self.folder} | options
            child = subprocess.Popen(list(map(str, command)), start_new_session=True, **options)
        child.said = lambda: log.read_text(errors="replace").strip()
        self.children.append(child)
        return child

    def server_folder(self, name):
        folder = self.folder / name
        folder.mkdir(mode=0o700)
        if AS_SERVER:
            shutil.chown(folder, "postgres")
        return folder

    def network(self, *options, binary=TALLYRUN):
        import tallyrun as t

        self.net = self.folder / "net"
        self.devnet = self.spawn(
            [
                binary,
                "devnet",
                "--json",
                "--dir",
                self.net,
                "--port",
                self.first + 40,
                "--accounts",
                300,
                *options,
            ],
            stdout=subprocess.PIPE,
        )
        self.validators = json.loads(self.devnet.stdout.readline())["network"]["validators"]
        self.genesis = t.Genesis.read(self.net / "genesis.json")
        self.client = t.BlockingClient(
            t.Client(self.genesis, [it["api"] for it in self.validators])
        )

    def restart(self, validator, binary=TALLYRUN, **history):
        """With these settings in its table `history`."""
        import tomllib

        import tomli_w

        os.kill(self.validators[validator]["pid"], signal.SIGKILL)
        config = self.net / f"validator-{validator}/config.toml"
        settings = tomllib.loads(config.read_text())
        settings.setdefault("history", {}).update(history)
        config.write_text(tomli_w.dumps(settings))
        time.sleep(0.5)
        self.validators[validator]["pid"] = self.command(
            "node", "--config", config, binary=binary
        ).pid

    def snapshot(self, validator):
        """A copy of its next snapshot but one."""

        def found():
            return set((self.net / f"validator-{validator}").rglob("*.snapshot"))

        for _ in range(2):
            old = found()
            new = need(wait_for(lambda: found() - old), "no snapshot")
        return shutil.copy(new.pop(), self.folder)

    def send(self, entries, *parties):
        import tallyrun as t

        keys = [t.SecretKey.development(it) if isinstance(it, int) else it for it in parties]
        verdict = self.client.submit(self.client.sign(entries, keys), timeout=60)
        return need(isinstance(verdict, t.Certified) and verdict, f"no result: {verdict}")

    def command(self, *words, binary=TALLYRUN, **variables):
        own = {"TALLYRUN_NETWORK": str(self.net), "XDG_STATE_HOME": str(self.folder / "state")}
        return self.spawn([binary, *words], env=ENV | own | variables)

    def run(self, *words, **variables):
        """The exit status and the output."""
        child = self.command(*words, **variables)
        return child.wait(200), child.said()

    def export(self, url, *words, **variables):
        return self.command("export", "--postgres", url, *words, **variables)

    def export_once(self, url, *words):
        status, said = self.run("export", "--postgres", url, "--once", *words)
        need(status == 0, f"export --once ended with {status}: {said}")

    def close(self):
        if self.client:
            self.client.close()
        for server in self.servers:
            server.kill()
        for child in reversed(self.children):
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGCONT)
                child.terminate()
                try:
                    child.wait(10)
                except subprocess.TimeoutExpired:
                    os.killpg(child.pid, signal.SIGKILL)
        shutil.rmtree(self.folder, ignore_errors=True)


class Postgres:
    def __init__(self, rig, *settings, standby_of=None, initdb=("-E", "UTF8")):
        self.rig, self.port, self.settings = rig, rig.port(), list(settings)
        self.data = rig.server_folder(f"postgres-{self.port}")
        if standby_of:
            make = [
                f"{PG}/pg_basebackup",
                "-d",
                standby_of.url("postgres"),
                "-D",
                self.data,
                "-R",
                "-c",
                "fast",
                "-N",
            ]
        else:
            make = [
                f"{PG}/initdb",
                "-D",
                self.data,
                "-U",
                "postgres",
                "-A",
                "trust",
                "--no-locale",
                "-N",
                *initdb,
            ]
        made = rig.spawn(make, env=ENV | {"PGSSLCERT": str(rig.folder / "none")}, **AS_SERVER)
        need(made.wait() == 0, made.said())
        self.start()
        rig.servers.append(self)

    def start(self):
        settings = [
            f"port={self.port}",
            "listen_addresses=127.0.0.1",
            "unix_socket_directories=",
            "dynamic_shared_memory_type=mmap",
            *self.settings,
        ]
        self.process = self.rig.spawn(
            [f"{PG}/postgres", "-D", self.data, *(f"--{it}" for it in settings)], **AS_SERVER
        )
        need(
            wait_for(lambda: ask(self.url("postgres"), "SELECT 1", check=False), 40),
            self.process.said(),
        )

    def url(self, name="books"):
        return f"postgresql://postgres@127.0.0.1:{self.port}/{name}"

    def create(self, name="books"):
        ask(self.url("postgres"), f"CREATE DATABASE {name}")
        return self.url(name)

    def signal(self, number):
        """To the server and all its processes."""
        pid = self.process.pid
        os.kill(pid, number)
        for child in subprocess.run(
            ["pgrep", "-P", str(pid)], capture_output=True, text=True
        ).stdout.split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(child), number)

    def kill(self):
        """Like `pg_ctl stop -m immediate`, which is a crash."""
        if self.process.poll() is None:
            self.signal(signal.SIGCONT)
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()

    def promote(self):
        need(ask(self.url("postgres"), "SELECT pg_promote()") == "t", "no promotion")


class Pooler:
    """PgBouncer, with a pool by transaction."""

    def __init__(self, rig, server, size, *settings):
        self.port, self.size, self.settings = rig.port(), size, settings
        self.config = rig.server_folder(f"pooler-{self.port}") / "pooler.ini"
        self.write(server)
        self.url = f"postgresql://postgres@127.0.0.1:{self.port}/books"
        self.console = self.url.replace("/books", "/pgbouncer")
        self.process = rig.spawn(
            [shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", self.config], **AS_SERVER
        )
        need(wait_for(lambda: ask(self.url, "SELECT 1", check=False), 20), self.process.said())

    def write(self, server):
        self.config.write_text(
            "\n".join(
                [
                    "[databases]",
                    f"books = host=127.0.0.1 port={server.port} dbname=books user=postgres",
                    "[pgbouncer]",
                    "listen_addr = 127.0.0.1",
                    f"listen_port = {self.port}",
                    "unix_socket_dir =",
                    "auth_type = any",
                    "admin_users = postgres",
                    "pool_mode = transaction",
                    f"default_pool_size = {self.size}",
                    *self.settings,
                    "",
                ]
            )
        )
        self.config.chmod(0o644)

    def point_to(self, server):
        self.write(server)
        ask(self.console, "RELOAD")


def main(check):
    """`check` returns what is wrong, or nothing."""
    rig = Rig()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = check(rig)
        status, verdict = (1, f"BUG: {wrong}") if wrong else (0, "OK: the system behaved rightly")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"COULD NOT RUN: {error}"
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        rig.close()
    print(verdict, flush=True)
    sys.exit(status)
