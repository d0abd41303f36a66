"""A back office on a development network, with the command line and the Python SDK."""

import contextlib
import csv
import json
import os
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import tallyrun as t
from devnet import PATIENCE, TALLYRUN, Devnet

VENUE, ISSUER = 100, 101
BANK = 0
"""This account of member 0 has plenty of everything."""
SUCCESSES = {t.Outcome.SETTLED, t.Outcome.MATCHED, t.Outcome.PENDING}


def in_seconds(seconds: float) -> int:
    return int((time.time() + seconds) * 1000)


class Desk:
    def __init__(self, network: Devnet, client: t.BlockingClient) -> None:
        self.network, self.client = network, client
        self.date = in_seconds(3600)
        """That of every trade id."""

    def start(self, words: str, **pipes: object) -> subprocess.Popen:
        folder = str(self.network.folder)
        environment = {**os.environ, "TALLYRUN_NETWORK": folder, "XDG_STATE_HOME": folder}
        command = [TALLYRUN, *words.split()]
        return subprocess.Popen(command, cwd=folder, env=environment, text=True, **pipes)

    def run(self, words: str, statuses: Iterable[int] = (0,)) -> str:
        command = self.start(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, notes = command.communicate()
        assert command.returncode in statuses, f"{words}: {output}{notes}"
        return output

    def complaint(self, words: str, status: int = 1) -> str:
        command = self.start(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        _, notes = command.communicate()
        assert command.returncode == status, f"{words}: {notes}"
        return notes

    def json(self, words: str, statuses: Iterable[int] = (0,)) -> dict:
        return json.loads(self.run(f"{words} --json", statuses))

    def outcome(self, words: str) -> str:
        [outcome] = self.json(words, (0, 3))["certified"]["result"]["outcomes"]
        return outcome

    def key(self, party: int) -> str:
        """The option that signs with this party's key alone."""
        if not (self.network.folder / f"{party}.key").exists():
            self.run(f"keys new {party}.key --development {party}")
        return f"--key {party}.key"

    def submit_file(self, name: str, rows: list[dict], *parties: int) -> list[str]:
        with open(self.network.folder / f"{name}.csv", "w") as file:
            writer = csv.DictWriter(file, list(dict.fromkeys(it for row in rows for it in row)))
            writer.writeheader()
            writer.writerows(rows)
        self.run(f"submit {name}.csv {' '.join(map(self.key, parties))}")
        with open(self.network.folder / f"{name}.results.csv") as results:
            return [row["result"] for row in csv.DictReader(results)]

    def send(self, transactions: Sequence[t.Transaction], *parties: int) -> list[t.Certified]:
        """In no particular order if there are many. None may fail."""
        keys = [t.SecretKey.development(party) for party in dict.fromkeys(parties)]

        def send_from(start: int) -> t.Certified:
            envelope = self.client.sign(transactions[start : start + 2_000], keys)
            verdict = self.client.submit(envelope, timeout=PATIENCE)
            assert isinstance(verdict, t.Certified), verdict
            assert set(verdict.outcomes) <= SUCCESSES, set(verdict.outcomes)
            return verdict

        with ThreadPoolExecutor(4) as threads:
            return list(threads.map(send_from, range(0, len(transactions), 2_000)))

    def empty_accounts(self, *members: int) -> tuple[int, ...]:
        return self.send([t.OpenAccount(it) for it in members], *members)[0].result.created

    def fund(self, amounts: dict[tuple[int, int], int]) -> None:
        """By account and asset."""
        self.send([t.Transfer(BANK, *place, it) for place, it in amounts.items() if it], 0)

    def book_soon(self, *terms: int) -> None:
        """A ``Book`` without its date, which is the earliest that the ledger takes."""
        for seconds in 2, 8, 32:
            booking = t.Book(*terms, in_seconds(seconds))
            envelope = self.client.sign([booking], [t.SecretKey.development(VENUE)])
            [outcome] = self.client.submit(envelope, timeout=PATIENCE).outcomes
            if outcome != t.Outcome.NET_CLOSED:
                break
        assert outcome == t.Outcome.MATCHED

    def holdings(self, account: int) -> dict[int, int]:
        return {it.asset: it.amount for it in self.client.account(account).account.holdings}

    def owed(self, member: int | None = None, due: bool | None = None) -> list[t.Obligation]:
        listed = page = self.client.obligations(member, due=due)
        while len(page) == 1_000:
            page = self.client.obligations(member, due=due, after=page[-1].place)
            listed = [*listed, *page]
        return [it.obligation for it in listed]

    @contextlib.contextmanager
    def settler(
        self, name: str = "settler", validator: int = 0, options: str = ""
    ) -> Iterator[subprocess.Popen]:
        """It writes its rounds to a file with this name, and ends by being killed."""
        with open(self.network.folder / name, "a") as log:
            words = f"settler --json {self.key(VENUE)} --validator {validator} {options}"
            with self.start(words, stdout=log) as settler:
                try:
                    yield settler
                finally:
                    settler.kill()

    def legs_sent(self, name: str = "settler") -> int:
        return sum(it["settled_legs"] + it["refused_legs"] for it in self._rounds(name))

    def legs_settled(self, name: str) -> int:
        return sum(it["settled_legs"] for it in self._rounds(name))

    def _rounds(self, name: str) -> Iterator[dict]:
        return map(json.loads, (self.network.folder / name).read_text().splitlines())


@contextlib.contextmanager
def open_desk(folder, *options: str) -> Iterator[Desk]:
    with (
        Devnet(folder, "--accounts", "300", *options) as network,
        t.BlockingClient(t.Client(network.genesis, network.urls)) as client,
    ):
        yield Desk(network, client)
