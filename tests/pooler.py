"""PgBouncer, lending a session for one transaction at a time."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from devnet import PATIENCE, eventually
from outside import ports

POOL = 12


class Pooler:
    def __init__(self, folder: Path, port: int, size: int, clients: int) -> None:
        self._size, self._clients = size, clients
        self.config, self._port = folder / "pooler.ini", port
        self.url = f"postgresql://anybody@127.0.0.1:{port}/books"

    def configure(self, database: str) -> None:
        server = urlsplit(database)
        name = server.path[1:]
        target = f"host={server.hostname} port={server.port} dbname={name}"
        target += f" user={server.username} password={server.password}"
        self.config.write_text(
            f"[databases]\nbooks = {target}\n{name} = {target}\n"
            f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {self._port}\nunix_socket_dir =\n"
            f"auth_type = any\npool_mode = transaction\ndefault_pool_size = {self._size}\n"
            f"max_client_conn = {self._clients}\nadmin_users = anybody\n"
        )

    def fail_over_to(self, database: str) -> None:
        """Clients stay connected. Their transactions that have begun end where they are."""
        self.configure(database)
        self.command("RELOAD")

    def command(self, words: str) -> None:
        console = self.url.replace("/books", "/pgbouncer")
        subprocess.run(["psql", console, "-Xqc", words], check=True, timeout=PATIENCE)


@contextlib.contextmanager
def pooler_of(database: str, size: int = POOL, clients: int = 100) -> Iterator[Pooler]:
    with ports.claim(1, least=30_000) as port, tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        pooler = Pooler(Path(folder), port, size, clients)
        pooler.configure(database)
        user = ["-u", "postgres"] if os.geteuid() == 0 else []
        program = shutil.which("pgbouncer") or "/usr/sbin/pgbouncer"
        with subprocess.Popen([program, "-q", *user, pooler.config]) as process:
            try:
                eventually(lambda: subprocess.call(["pg_isready", "-qd", pooler.url]) == 0)
                yield pooler
            finally:
                process.kill()
