"""Every program that verifies answers, behind one interface: a ``Question`` gives a ``Reading``.

Each reading is made by a new client, which knows only what the question tells it.
"""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import threading
import urllib.request
import uuid
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import tallyrun as t
from devnet import BINARIES, PATIENCE, ROOT, TALLYRUN

MEMBER, ACCOUNT = t.SecretKey.development(0), 100
JARS = f"{ROOT}/sdk/java/target/*"
Changes = tuple[t.EpochChange, ...]


@dataclass(frozen=True)
class Question:
    read: str
    genesis: str
    """The path of its file."""
    urls: list[str]
    memory: str
    """What the reader has saved, in hexadecimal."""
    has_pass: bool
    within_ms: int
    envelope: str
    """In hexadecimal. It has the instruction whose ending is asked for."""
    height: int
    """Of a block."""
    notice: int
    """The number of one of the member's."""
    checkpoint: str
    """To be trusted."""


@dataclass(frozen=True)
class Reading:
    memory: str = field(repr=False)
    min_height: int
    """This and ``memory`` are what the reader remembers afterwards."""
    answer: list[int] | str | None = None
    """The height and the time of the checkpoint that it believes, or else a word."""
    error: str | None = None
    earlier_height: int | None = None
    """What it remembered before, if it had to read something else first."""


def save(changes: Changes) -> str:
    return bytes(t.Memory(changes)).hex()


def load(saved: str) -> t.Memory:
    return t.Memory.parse(bytes.fromhex(saved))


def rust(question: Question) -> Reading:
    command = [BINARIES / "examples/reader", json.dumps(asdict(question))]
    return Reading(**json.loads(subprocess.check_output(command)))


class Java:
    def __init__(self) -> None:
        command = ["java", "-cp", JARS, Path(__file__).with_name("Reader.java")]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._url = f"http://127.0.0.1:{int(self._process.stdout.readline())}"

    def __call__(self, question: Question) -> Reading:
        with urllib.request.urlopen(self._url, json.dumps(asdict(question)).encode()) as answer:
            return Reading(**json.load(answer))

    def close(self) -> None:
        self._process.communicate()


def python(question: Question) -> Reading:
    async def run() -> Reading:
        genesis, key = t.Genesis.read(question.genesis), MEMBER if question.has_pass else None
        memory = bytes.fromhex(question.memory)
        async with t.Client(genesis, question.urls, reader=key, memory=memory) as client:
            try:
                outcome = {"answer": await _read_in_python(client, question)}
            except t.TallyrunError as failure:
                outcome = {"error": str(failure)}
            return Reading(bytes(client.verifier.memory).hex(), client.min_height, **outcome)

    return asyncio.run(run())


def _instruction_in(envelope: t.Envelope) -> t.Instruction:
    transactions = (entry.transaction for entry in envelope.content.entries)
    return next(side for side in transactions if isinstance(side, t.Instruction))


async def _read_in_python(client: t.Client, question: Question) -> list[int] | str:
    envelope, timeout = t.Envelope.parse(bytes.fromhex(question.envelope)), question.within_ms / 1e3
    match question.read:
        case "submit":
            answer = await client.submit(envelope, timeout=timeout)
        case "result" | "expiry":
            answer = await client.lookup(envelope, timeout=timeout)
        case "result by id":
            answer = await client.lookup(envelope.id, timeout=timeout)
        case "account":
            answer = await client.account(ACCOUNT, timeout=timeout)
        case "assets":
            *_, last = await client.assets(timeout=timeout)
            return f"{last.symbol} {last.decimals}"
        case "series":
            answer = await client.series(0, "S-1", timeout=timeout)
            assert answer.series.turns == 1
        case "used id":
            return (await client.used_id(0, "I-1", timeout=timeout)).used_id.outcome
        case "line":
            answer = await client.line(0, 1, timeout=timeout)
        case "prices":
            answer = await client.prices(0, timeout=timeout)
        case "ending":
            answer = await client.ending(_instruction_in(envelope), timeout=timeout)
        case "notices":
            async with contextlib.aclosing(
                client.notices(0, question.notice, timeout=timeout)
            ) as all:
                answer = await anext(all)
        case "blocks":
            answer, *_ = await client.blocks(question.height, timeout=timeout)
        case "renewal":
            checkpoint = (await client.proof_of(question.height, timeout=timeout)).checkpoint
            return [checkpoint.height, checkpoint.time]
        case "trust":
            await client.trust(bytes.fromhex(question.checkpoint), timeout=timeout)
            return "followed"
    if isinstance(answer, t.Unknown):
        if answer.refusal:
            return "refused"
        raise t.TallyrunError(repr(answer))
    if isinstance(answer, t.Expired):
        return "expired"
    return [answer.proof.checkpoint.height, answer.proof.checkpoint.time]


class Shell:
    """A user of the command line, with a home folder that holds what the question says."""

    def __init__(self, question: Question, folder: str) -> None:
        self.folder, network = Path(folder), t.Genesis.read(question.genesis).network.hex()
        self.environment = {**os.environ, "XDG_STATE_HOME": folder}
        self._memory = self.folder / "tallyrun" / network
        self._memory.parent.mkdir()
        self.remembered("memory").write_bytes(bytes.fromhex(question.memory))

        listing = json.loads(Path(question.genesis).with_name("network.json").read_text())
        validators = [{**listing["validators"][0], "api": url} for url in question.urls]
        listing |= {"genesis": question.genesis, "validators": validators}
        (self.folder / "network.json").write_text(json.dumps(listing))
        self.options = ["--json", "--network", folder, "--timeout", f"{question.within_ms}ms"]
        self.key = Path(question.genesis).with_name("member.key")
        if question.has_pass:
            self.options += ["--reader", self.key]

    def remembered(self, name: str) -> Path:
        return Path(f"{self._memory}.{name}")

    def run(self, *command: object) -> subprocess.CompletedProcess:
        words = [str(word) for word in (TALLYRUN, *command)]
        return subprocess.run(words, env=self.environment, capture_output=True, text=True)

    def reading(self, **outcome: object) -> Reading:
        memory = self.remembered("memory").read_bytes().hex()
        return Reading(memory, load(memory).height, **outcome)


@contextlib.contextmanager
def shell(question: Question) -> Iterator[Shell]:
    with tempfile.TemporaryDirectory() as folder:
        yield Shell(question, folder)


def command_line(question: Question) -> Reading:
    envelope = t.Envelope.parse(bytes.fromhex(question.envelope))
    with shell(question) as user:
        match question.read:
            case "submit":
                terms = f"1 USD --from {ACCOUNT} --to 200 --key {user.key}"
                command = ["transfer", *terms.split()]
            case "result" | "expiry":
                user.remembered(f"{envelope.id.hex()}.envelope").write_bytes(bytes(envelope))
                command = ["result", envelope.id.hex()]
            case "result by id":
                command = ["result", envelope.id.hex()]
            case "account":
                command = ["account", ACCOUNT]
            case "prices":
                command = ["cover", 0, "--prices"]
            case "statement":
                command = ["statement", "--account", ACCOUNT]
            case "assets":
                command = ["assets"]
            case "ending":
                command = ["ending", _instruction_in(envelope).id.hex()]
            case "notices":
                ended = _instruction_in(envelope).id.hex()
                command = ["notices", 0, "--from", question.notice, "--id", ended]
            case "renewal":
                receipt = shutil.copy(Path(question.genesis).with_name("receipt.json"), user.folder)
                command = ["verify", "--renew", receipt]
            case "trust":
                command = ["epoch", "--trust", question.checkpoint]
            case "epochs":
                command = ["epoch"]
        done = user.run(*command, *user.options)
        # The exit statuses for an error, and for what is not known yet.
        if done.returncode in (1, 6):
            return user.reading(error=done.stdout + done.stderr)
        report = json.loads(done.stdout)
        if question.read == "assets":
            return user.reading(answer="{symbol} {decimals}".format(**report[-1]))
        report = report.get("proven", report)
        if proof := report.get("certified", report).get("proof"):
            return user.reading(answer=place(proof))
        return user.reading(answer=report.get("fate", "followed"))


def place(proof: dict) -> list[int]:
    """The height and the time of the checkpoint that a proof in JSON is about."""
    checkpoint = [*proof["links"], proof["certificate"]["checkpoint"]][0]
    return [int(checkpoint["height"]), int(checkpoint["time"])]


class Postgres:
    """A server of its own, on which ``tallyrun export`` gets a database for each reading."""

    def __init__(self, *settings: str) -> None:
        script = 'echo "url postgresql://$PGUSER:$PGPASSWORD@$PGHOST:$PGPORT"; cat'
        options = [word for setting in ["fsync=off", *settings] for word in ["-o", setting]]
        command = ["pg_virtualenv", "-t", *options, "sh", "-c", script]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self._process = subprocess.Popen(command, **pipes)
        self._url = next(it for it in self._process.stdout if it.startswith("url ")).split()[1]

    def create(self) -> str:
        """Returns the URL of an empty database."""
        name = f"books_{uuid.uuid4().hex}"
        ask(f"{self._url}/postgres", f"CREATE DATABASE {name}")
        return f"{self._url}/{name}"

    def close(self) -> None:
        self._process.communicate()


def ask(database: str, sql: str) -> str:
    return subprocess.check_output(["psql", database, "-XAtc", sql], text=True).strip()


def stored_memory(database: str) -> str:
    return ask(database, "SELECT encode(saved, 'hex') FROM memory")


class Export:
    """It has exported all below the block in an earlier run, and knows only what that stored."""

    def __init__(self, postgres: Postgres, honest_urls: list[str]) -> None:
        self._postgres, self._honest_urls = postgres, honest_urls
        # Each exporter takes 17 of the server's 100 connections.
        self._turns = threading.Semaphore(4)

    def __call__(self, question: Question) -> Reading:
        with self._turns:
            database = self._postgres.create()
            earlier = replace(question, urls=self._honest_urls, within_ms=PATIENCE * 1000)
            assert self.complaint(earlier, database, question.height - 1) is None
            earlier_height = load(stored_memory(database)).height
            error = self.complaint(replace(question, memory=save(())), database, question.height)
        time = ask(
            database,
            "SELECT (extract(epoch FROM time) * 1000)::bigint FROM transactions "
            f"WHERE height = {question.height} LIMIT 1",
        )
        answer = [question.height, int(time)] if time else None
        memory = stored_memory(database)
        return Reading(memory, load(memory).height, answer, error, earlier_height)

    def complaint(self, question: Question, database: str, until: int) -> str | None:
        """Returns its first complaint. It would wait for a better answer for ever."""
        with shell(question) as user:
            command = [TALLYRUN, "export", "--postgres", database, "--until", str(until)]
            pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
            with subprocess.Popen(command + user.options, env=user.environment, **pipes) as export:
                complaints = (line for line in export.stderr if "opening balances" not in line)
                complaint = next(complaints, None)
                export.kill()
                return complaint
