"""A development network of real validator processes, for tests to use and to abuse."""

import json
import os
import signal
import socket
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import pytest
import tomli_w

from tallyrun import Genesis

T = TypeVar("T")

ROOT = Path(__file__).parents[1]
BINARIES = Path(os.environ.get("TALLYRUN_BINARIES", ROOT / "target/release"))
TALLYRUN = BINARIES / "tallyrun"
PATIENCE = 60
"""Only a failing test waits this many seconds."""


def eventually(attempt: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (result := attempt()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.05)
    return result


def old_release(version: str) -> Path:
    """The command of an earlier release. It skips the test where git lacks that commit."""
    script = ROOT / "tests/old-network/build-old-release"
    if not (folder := subprocess.check_output([script, version], text=True).strip()):
        pytest.skip(f"git does not have release {version}")
    return Path(folder, "tallyrun")


class Devnet:
    def __init__(self, folder: Path, *options: str) -> None:
        self.folder = folder
        command = [TALLYRUN, "devnet", "--json", "--dir", folder, *options]
        self._devnet = subprocess.Popen(command, stdout=subprocess.PIPE)
        validators = json.loads(self._devnet.stdout.readline())["network"]["validators"]
        self.genesis = Genesis.read(folder / "genesis.json")
        self.urls = [validator["api"] for validator in validators]
        self.pids = [validator["pid"] for validator in validators]
        self._started: list[subprocess.Popen] = []

    def __enter__(self) -> "Devnet":
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._started:
            process.kill()
            process.communicate()
        self._devnet.terminate()
        self._devnet.communicate()

    def get(self, validator: int, path: str) -> Any:
        return json.loads(self.text(validator, path))

    def text(self, validator: int, path: str) -> str:
        with urllib.request.urlopen(self.urls[validator] + path, timeout=PATIENCE) as answer:
            return answer.read().decode()

    def kill(self, validator: int) -> None:
        os.kill(self.pids[validator], signal.SIGKILL)
        eventually(lambda: not self._is_listening(validator))

    def start(self, validator: int, binary: Path = TALLYRUN, **settings: dict) -> None:
        """Starts a killed validator, with these tables merged into its config."""
        self._launch(validator, [binary, "node", "--config", self._config(validator, settings)])

    def start_in_lab(self, validator: int, *options: str, **settings: dict) -> Callable[..., None]:
        """The same with the lab's build, which can lie. Returns a way to give it orders."""
        config = self._config(validator, settings)
        lab = [BINARIES / "tallyrun-lab", "validator", config, str(validator), *options]
        process = self._launch(validator, lab)
        return lambda **orders: print(json.dumps(orders), file=process.stdin, flush=True)

    def wait_until_healthy(self, validator: int) -> None:
        eventually(lambda: self.get(validator, "/v1/status")["health"]["healthy"])

    def _config(self, validator: int, settings: dict[str, dict]) -> Path:
        path = self.folder / f"validator-{validator}/config.toml"
        config = tomllib.loads(path.read_text())
        for table, values in settings.items():
            config.setdefault(table, {}).update(values)
        path.write_text(tomli_w.dumps(config))
        return path

    def _launch(self, validator: int, command: list) -> subprocess.Popen:
        self._started.append(subprocess.Popen(command, stdin=subprocess.PIPE, text=True))
        self.pids[validator] = self._started[-1].pid
        eventually(lambda: self._is_listening(validator))
        return self._started[-1]

    def _is_listening(self, validator: int) -> bool:
        port = int(self.urls[validator].rpartition(":")[2])
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0
