"""Two machines of one member that send the same file or folder, and what befalls their journals."""

import collections
import contextlib
import csv
import json
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from lxml import etree

import tallyrun as t
from desk import Desk
from devnet import PATIENCE, TALLYRUN, eventually

LIAR = 3
FINISHED = (0, 3)


@dataclass
class World:
    desk: Desk
    database: str
    """An export of all, from the one validator that prunes nothing."""
    network: Path
    """Its addresses have the liar's."""
    deaf_network: Path
    """No envelope arrives through its addresses."""
    counts: collections.Counter


@dataclass
class Run:
    status: int
    height: int
    """It was certified before the run began."""
    rows: list[dict[str, str]]
    rejected: set[str]
    """The `TxId`s of the instructions that it has answered with a rejection."""


class Machine:
    def __init__(self, rivals: "Rivals", name: str) -> None:
        self.rivals = rivals
        self.folder = rivals.world.desk.network.folder / f"machine-{rivals.member}-{name}"
        self.folder.mkdir()
        (self.folder / "log").touch()

    @property
    def journal(self) -> Path:
        return self.folder / self.rivals.journal

    def read_journal(self) -> bytes:
        """Its whole lines."""
        text = self.journal.read_bytes() if self.journal.exists() else b""
        return text[: text.rfind(b"\n") + 1]

    def put_journal(self, text: bytes) -> None:
        self.journal.write_bytes(text) if text else self.journal.unlink(missing_ok=True)

    def lose_its_home(self) -> None:
        """With that it forgets the heights that it has seen."""
        shutil.rmtree(self.folder / "home", ignore_errors=True)

    def envelopes(self) -> list[t.Envelope]:
        lines = map(json.loads, self.read_journal().splitlines())
        events = (line for line in lines if isinstance(line, dict))
        texts = (event.get("signed") or event.get("noted", {}).get("envelope") for event in events)
        return [t.Envelope.parse(bytes.fromhex(text)) for text in texts if text]

    def start(self, words: str, home: int, network: Path | None = None) -> subprocess.Popen:
        environment = {
            "TALLYRUN_NETWORK": str(network or self.rivals.world.network),
            "XDG_STATE_HOME": str(self.folder / "home"),
        }
        command = [TALLYRUN, *words.split(), "--key", self.rivals.key, "--validator", str(home)]
        with open(self.folder / "log", "a") as log:
            print("$", words, "at", home, file=log, flush=True)
            return subprocess.Popen(
                command, cwd=self.folder, env=os.environ | environment, stdout=log, stderr=log
            )

    def submit(self, options: str, home: int) -> int:
        rivals = self.rivals
        results = self.folder / rivals.results
        results.unlink(missing_ok=True)
        height = rivals.world.desk.client.account(0, timeout=PATIENCE).height
        status = self.start(f"submit {rivals.sending} {options}", home).wait()
        rows = list(csv.DictReader(results.read_text().splitlines())) if results.exists() else []
        rivals.runs.append(Run(status, height, rows, self.collect_rejections()))
        return status

    def collect_rejections(self) -> set[str]:
        trees = {path: etree.parse(path) for path in self.folder.glob("out/*.xml")}
        for path in trees:
            path.unlink()
        rejections = (tree for tree in trees.values() if tree.find(".//{*}Rjctd") is not None)
        return {tree.findtext(".//{*}AcctOwnrTxId") for tree in rejections}

    def submit_until_it_has_signed(
        self, options: str, home: int, network: Path | None = None
    ) -> None:
        """It is then killed."""
        length = len(self.read_journal())
        with self.start(f"submit {self.rivals.sending} {options}", home, network) as run:
            while run.poll() is None:
                added = self.read_journal()[length:]
                if b'{"signed"' in added or b'{"noted"' in added:
                    run.kill()
                    self.rivals.world.counts["kills"] += 1
                    break
                time.sleep(0.002)
        self.rivals.runs.append(Run(run.returncode, 0, [], self.collect_rejections()))

    def recover(self, home: int) -> None:
        world = self.rivals.world
        for source, option in ("validators", ""), ("the export", f"--postgres {world.database}"):
            before = self.read_journal().count(b'{"certified"')
            self.start(f"recover {self.rivals.subject} {option}", home).wait()
            world.counts[f"recovered from {source}"] += (
                self.read_journal().count(b'{"certified"') > before
            )


class Rivals:
    """`subject` is the name of the file or folder, which is the same on both machines."""

    subject: str
    sending: str
    journal: str
    results: str

    def __init__(self, world: World, member: int, seed: int) -> None:
        self.world = world
        self.member = member
        self.chance = random.Random(f"{seed} {member}")
        self.key = world.desk.network.folder / world.desk.key(member).split()[1]
        self.machines = [Machine(self, name) for name in "ab"]
        self.backups = [b""]
        self.runs: list[Run] = []
        self.story = [f"seed {seed}, member {member}"]

    def require(self, holds: object, broken: str, *details: object) -> None:
        logs = [(machine.folder / "log").read_text()[-1_500:] for machine in self.machines]
        assert holds, "\n".join([f"{broken}: {details}", *self.story, *logs])

    def home(self) -> int:
        return self.chance.choice([0, 1, 2, LIAR, LIAR, LIAR])

    def back_up(self) -> None:
        self.backups += [machine.read_journal() for machine in self.machines]

    def befall(self, mishap: str) -> Machine:
        """Returns the machine that it has befallen."""
        machine, other = self.chance.sample(self.machines, 2)
        backup = self.chance.choice(self.backups)
        machine.put_journal({"lost": b"", "old": backup, "copied": other.read_journal()}[mishap])
        if self.chance.random() < 0.7:
            machine.lose_its_home()
        self.story.append(f"the journal of {machine.folder.name} is {mishap}")
        return machine

    def interrupt(self, machine: Machine, options: str = "") -> None:
        self.story.append(f"{machine.folder.name} is killed {options}")
        machine.submit_until_it_has_signed(options, self.home())
        self.back_up()

    def race(self, options: str = "") -> None:
        self.story.append(f"both run at once {options}")
        homes = [self.home() for _ in self.machines]
        with ThreadPoolExecutor() as threads:
            list(threads.map(Machine.submit, self.machines, [options] * 2, homes))
        self.back_up()

    def finish(self, machine: Machine, options: str = "") -> Run:
        """As an operator would, who recovers whenever a run stops."""
        self.story.append(f"{machine.folder.name} finishes {options}")
        home = self.home()

        def attempt() -> bool:
            if machine.submit(options, home) in FINISHED:
                return True
            machine.recover(home)
            return False

        with contextlib.suppress(AssertionError):
            eventually(attempt)
        self.require(self.runs[-1].status in FINISHED, "it is stuck")
        self.back_up()
        return self.runs[-1]
