"""The four validators of the old network, and its members' programs, in the current folder."""

import contextlib
import hashlib
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checks import PATIENCE, Failure, holder_of, require, until

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
sys.path.append(str(ROOT / "tests"))

from outside import ports  # noqa: E402

ARCHIVE = HERE / "network.tar.xz"
DAY_S = 86_400
LIFETIME_DAYS = 30
"""That of a motion. Instructions, mandates and the certificate are given the same."""

VALIDATORS = range(4)
WHOLE = 0
"""It has kept everything."""
INDEXED = 1
"""It has small files, and so an index of ids on disk. It was stopped 200 blocks before the rest."""
FILLED_IN = 2
"""It has lost its disk once, and filled in its history from peers."""
PRUNED = 3
"""It cannot start without its snapshot. Its API has TLS."""

LISTS = [
    "assets",
    "parties",
    "mandates",
    "governors",
    "motions",
    "instructions 0",
    "instructions 1",
    "epoch",
]


@dataclass(frozen=True)
class Release:
    binary: Path
    sdk: Path
    """The sources of its Python SDK."""
    home: str = "home"
    """Where its command line keeps its memory."""


def old_release() -> Release | None:
    """Release 0.3.0, unless git lacks it."""
    built = subprocess.run([HERE / "build-old-release"], stdout=subprocess.PIPE, text=True)
    require(built.returncode == 0, "cannot build the old release")
    if not built.stdout:
        return None
    folder = Path(built.stdout.strip())
    return Release(folder / "tallyrun", folder / "sdk/python/src")


class Network:
    def __init__(self, release: Release, first_port: int) -> None:
        self.release = release
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.apis = [f"127.0.0.1:{first_port + seat}" for seat in VALIDATORS]
        self.peers = [f"127.0.0.1:{first_port + len(VALIDATORS) + seat}" for seat in VALIDATORS]
        self.urls = [
            f"{'https' if seat == PRUNED else 'http'}://{self.apis[seat]}" for seat in VALIDATORS
        ]
        inherited = os.environ.items()
        self.environment = {
            **{name: value for name, value in inherited if not name.startswith(("TALLYRUN", "PG"))},
            "TALLYRUN_NETWORK": os.getcwd(),
            "TALLYRUN_CA": "authority.pem",
            "SSL_CERT_FILE": "authority.pem",
            "PYTHONDONTWRITEBYTECODE": "1",
        }
        # These requests only watch, and go by another clock than the certificate.
        unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        unchecked.check_hostname = False
        unchecked.verify_mode = ssl.CERT_NONE
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=unchecked)
        )

    def move_to_own_ports(self) -> None:
        """Changes nothing else in the files that the old release wrote."""
        listed = json.loads(Path("network.json").read_text())["validators"]
        apis = [validator["api"].partition("//")[2] for validator in listed]
        peers = [validator["peer"] for validator in listed]
        moved = dict(zip(apis + peers, self.apis + self.peers, strict=True))
        for path in [Path("network.json"), *Path().glob("v?.toml")]:
            text = path.read_text()
            path.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda at: moved.get(at[0], at[0]), text))

    def set_clock(self, seconds: int) -> None:
        """Sets that of every program which is started from now on. The machine's stays."""
        library = Path("clock.so").absolute()
        if not library.exists():
            self.call(["cc", "-shared", "-fPIC", "-o", library, HERE / "clock.c", "-ldl"])
        self.environment |= {"LD_PRELOAD": str(library), "CLOCK_SHIFT_S": "0"}
        self.environment["CLOCK_SHIFT_S"] = str(seconds - self.now())

    def now(self) -> int:
        return int(self.call(["date", "+%s"]).stdout)

    def call(
        self, command: list[Any], statuses: Collection[int] = (0,), **variables: str
    ) -> subprocess.CompletedProcess[str]:
        environment = self.environment | variables
        done = subprocess.run(
            command, capture_output=True, text=True, env=environment, timeout=3 * PATIENCE
        )
        words = " ".join(map(str, command))[-200:]
        said = (done.stdout + done.stderr).strip()[-600:]
        require(done.returncode in statuses, f"`{words}` exited with {done.returncode}: {said}")
        return done

    def run(self, words: str, statuses: Collection[int] = (0,), by: Release | None = None) -> str:
        release = by or self.release
        home = os.path.abspath(release.home)
        return self.call([release.binary, *words.split()], statuses, XDG_STATE_HOME=home).stdout

    def json(self, words: str, statuses: Collection[int] = (0,), by: Release | None = None) -> Any:
        return json.loads(self.run(f"{words} --json", statuses, by))

    def spawn(self, words: str, log: str) -> subprocess.Popen[bytes]:
        environment = self.environment | {"XDG_STATE_HOME": os.path.abspath(self.release.home)}
        with open(log, "a") as output:
            return subprocess.Popen(
                [self.release.binary, *words.split()],
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                env=environment,
            )

    def python(self, program: str, by: Release | None = None) -> None:
        """Runs a program that has the SDK's names and `Path`."""
        sdk = str((by or self.release).sdk)
        opening = (
            "import tallyrun\nfrom pathlib import Path\nfrom tallyrun import *\n"
            f"assert tallyrun.__file__.startswith({sdk!r})\n"
        )
        self.call([sys.executable, "-c", opening + program], PYTHONPATH=sdk)

    def issue_certificate(self) -> None:
        """For the API of the pruned validator."""
        words = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=api"
            " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            f" -days {LIFETIME_DAYS} -CA authority.pem -CAkey authority.key"
            " -keyout api.key -out api.crt"
        )
        self.call(words.split())

    def start(self, *seats: int) -> None:
        for seat in seats:
            words = f"node --config v{seat}.toml --stop-with-stdin"
            self.processes[seat] = self.spawn(words, f"v{seat}.log")

    def stop(self, *seats: int, how: int = signal.SIGTERM) -> None:
        for seat in seats:
            self.processes[seat].send_signal(how)
        for seat in seats:
            self.processes.pop(seat).communicate(timeout=PATIENCE)

    def kill_all(self) -> None:
        self.stop(*self.processes, how=signal.SIGKILL)

    def get(self, seat: int, path: str) -> str:
        try:
            with self._opener.open(self.urls[seat] + path, timeout=PATIENCE) as answer:
                return str(answer.read().decode())
        except urllib.error.HTTPError as error:
            raise Failure(f"validator {seat}, {path}: {error.read().decode()}") from None
        except OSError as error:
            log = Path(f"v{seat}.log").read_text()[-400:]
            raise Failure(f"validator {seat}, {path}: {error}; its log ends: {log}") from None

    def status(self, seat: int) -> Any:
        return json.loads(self.get(seat, "/v1/status"))

    def wait_for_health(self) -> None:
        def has_exited() -> bool:
            return any(process.poll() is not None for process in self.processes.values())

        def are_healthy() -> bool:
            return all(self.get(seat, "/v1/health") for seat in self.processes)

        until(lambda: has_exited() or are_healthy(), "health")
        # This fails with the last words of one that has exited.
        for seat in self.processes:
            self.status(seat)

    def wait_for_whole_history(self, seat: int) -> None:
        gauge = "\ntallyrun_missing_heights 0"
        until(lambda: gauge in self.get(seat, "/metrics"), f"the history of validator {seat}")

    def account(self, account: int | str, by: Release | None = None) -> dict[str, Any]:
        return holder_of(self.json(f"account {account}", by=by), "holdings") or {}

    def balance(self, account: int, asset: int) -> int:
        holdings = self.account(account)["holdings"]
        return sum(int(held["amount"]) for held in holdings if int(held["asset"]) == asset)

    def notices(self, seat: int) -> list[Any]:
        """The first of member 0."""
        served = json.loads(self.get(seat, "/v1/members/0/notices?from=0"))
        return [certified["notice"] for certified in served]

    def history(self, seat: int, last: int) -> list[Any]:
        """For each height from 1 on, its checkpoint and a digest of what it holds."""
        served: list[Any] = []
        while len(served) < last:
            for block in json.loads(self.get(seat, f"/v1/blocks?height={len(served) + 1}")):
                proof = block["proof"]
                results = [
                    [result["envelope"], result["first_index"], result["outcomes"]]
                    for result in block["results"]
                ]
                content = json.dumps([results, len(block["notices"]), len(block["envelopes"])])
                checkpoints = proof["links"] or [proof["certificate"]["checkpoint"]]
                digest = hashlib.sha256(content.encode()).hexdigest()
                served.append({"checkpoint": checkpoints[0], "content": digest})
        return served[:last]


@contextlib.contextmanager
def on_claimed_ports(release: Release) -> Iterator[Network]:
    with ports.claim(2 * len(VALIDATORS), least=27_500) as first_port:
        network = Network(release, first_port)
        try:
            yield network
        finally:
            network.kill_all()
