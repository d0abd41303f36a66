"""A PostgreSQL server for the export, which is there for the length of a `with`."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from checks import require


class Postgres:
    def __init__(self, folder: str) -> None:
        self.folder = folder
        self.url = f"postgresql:///postgres?user=postgres&host={folder}"
        # The server refuses to run as root.
        self.user = "postgres" if os.getuid() == 0 else None

    def run(self, program: str, *arguments: str, given: str = "") -> str:
        # Debian keeps the server's programs off the path.
        found = max(Path("/usr/lib/postgresql").glob(f"*/bin/{program}"), default=None)
        path = found or shutil.which(program)
        require(path, f"there is no {program}; install PostgreSQL")
        done = subprocess.run(
            [str(path), *arguments],
            input=given,
            capture_output=True,
            text=True,
            cwd=self.folder,
            user=self.user,
            env={name: value for name, value in os.environ.items() if not name.startswith("PG")},
        )
        require(done.returncode == 0, f"{program}: {done.stderr}")
        return done.stdout

    def query(self, sql: str) -> str:
        return self.run("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", self.url, given=sql)

    def dump(self) -> str:
        lines = self.run("pg_dump", "--no-owner", self.url).splitlines(keepends=True)
        # An older psql does not know these two commands.
        return "".join(
            line for line in lines if not line.startswith(("\\restrict", "\\unrestrict"))
        )

    def statement(self) -> str:
        """That of account 0, in the columns that the old release had."""
        return self.query(
            "SELECT account, height, index, extract(epoch FROM time)::numeric(20, 3), kind,"
            " reference, trade, counterparty, asset, symbol, amount, balance"
            " FROM statement WHERE account = 0 ORDER BY height, index, asset"
        )


@contextlib.contextmanager
def running() -> Iterator[Postgres]:
    with tempfile.TemporaryDirectory(prefix="old-export-") as folder:
        server = Postgres(folder)
        if server.user:
            shutil.chown(folder, server.user)
        options = ["-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync"]
        server.run("initdb", "-D", "data", *options)
        server.run("pg_ctl", "start", "-D", "data", "-l", "log", "-o", f"-h '' -k {folder}")
        try:
            yield server
        finally:
            server.run("pg_ctl", "stop", "-D", "data", "-m", "immediate")
