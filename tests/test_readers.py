"""Readers never go back, tell nothing unproven, and get past validators that lie or are silent."""

import asyncio
import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import pytest

import readers
import tallyrun as t
from devnet import PATIENCE, TALLYRUN, Devnet, eventually
from false_api import Unfinished, false_api, in_the_first_epoch
from readers import ACCOUNT, MEMBER
from retired_quorum import certify
from tallyrun._codec import encode
from tallyrun._hashing import tree_root
from tallyrun.proofs import CheckpointProof, EnvelopeResult, Fate, Receipt

BINARY = "application/octet-stream"
LISTS = ["parties", "governors", "motions", "latest", "members/0/instructions"]
SILENCE = 200, Unfinished()


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("network"), "--accounts", "300") as network:
        yield network


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(readers.Postgres()) as postgres:
        yield postgres


class User:
    """Of the command line, with a memory of its own."""

    def __init__(self, network: Devnet, folder: Path) -> None:
        self._network, self.folder = network, folder

    @contextlib.contextmanager
    def start(self, *words: object, urls: list[str] | None = None) -> Iterator[subprocess.Popen]:
        listing = json.loads((self._network.folder / "network.json").read_text())
        listing["genesis"] = str(self._network.folder / "genesis.json")
        for validator, url in zip(listing["validators"], urls or [], strict=False):
            validator["api"] = url
        (self.folder / "network.json").write_text(json.dumps(listing))
        with subprocess.Popen(
            [str(word) for word in (TALLYRUN, *words, "--network", self.folder)],
            env={**os.environ, "XDG_STATE_HOME": str(self.folder)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as command:
            try:
                yield command
            finally:
                command.kill()

    def run(self, *words: object, urls: list[str] | None = None) -> tuple[int, str]:
        with self.start(*words, urls=urls) as command:
            printed = command.communicate(timeout=2 * PATIENCE)[0]
        return command.returncode, printed

    def file(self, name: str) -> Path:
        return self.folder / f"tallyrun/{self._network.genesis.network.hex()}.{name}"

    @property
    def height(self) -> int:
        memory = self.file("memory")
        return t.Memory.parse(memory.read_bytes()).height if memory.exists() else 0


@pytest.fixture
def user(network, tmp_path):
    return User(network, tmp_path)


def forward(network: Devnet, path: str, body: bytes = b"") -> tuple[int, bytes]:
    is_json = path.startswith("/v1/parties")
    headers = {"Accept": "application/json" if is_json else BINARY, "Content-Type": BINARY}
    request = urllib.request.Request(network.urls[1] + path, body or None, headers)
    try:
        with urllib.request.urlopen(request, timeout=PATIENCE) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


@contextlib.contextmanager
def cut_off(network: Devnet) -> Iterator[str]:
    """A validator that has the accounts only as they are now, and whose envelopes go nowhere."""
    paths = [f"/v1/accounts/{account}" for account in (0, 2**32, ACCOUNT)]
    answers = {path: forward(network, path) for path in paths}
    height = min(t.CertifiedAccount.parse(body).height for _, body in answers.values())

    def answer(target: str, body: bytes) -> tuple[int, bytes]:
        path, asked = target.partition("?")[0], re.search(r"min_height=(\d+)", target)
        if asked and int(asked[1]) > height:
            return 409, b'{"code": "behind", "message": "", "retry_after_ms": 250}'
        if path == "/v1/parties":
            return 200, b"[]"
        return answers.get(path) or (SILENCE if body else forward(network, target))

    with false_api(answer) as url:
        yield url


def client_of(network: Devnet, *first: str) -> t.BlockingClient:
    return t.BlockingClient(t.Client(network.genesis, [*first, *network.urls[len(first) :]]))


def send(network: Devnet, entries: list, *keys: t.SecretKey) -> t.Certified:
    with client_of(network) as client:
        certified = client.submit(client.sign(entries, keys or [MEMBER]), timeout=PATIENCE)
    assert isinstance(certified, t.Certified), certified
    return certified


def pay(network: Devnet, reference: str = "") -> t.Certified:
    return send(network, [t.Entry(reference, False, t.Transfer(ACCOUNT, 101, t.CASH, 777))])


def test_a_command_has_remembered_a_height_before_it_prints_it(user):
    trade = f"KILLED@{int(time.time()) + 3_600}000"
    terms = f"deliver 1 S101 --cash 5 --account 100 --counterparty 1 --trade {trade} --wait"
    with user.start("instruct", *terms.split()) as command:
        line = next(line for line in command.stdout if "certified by" in line)
        command.kill()
    assert user.height >= int(re.search(r"height (\d+)", line)[1])


def test_a_command_prints_nothing_that_it_cannot_remember(user):
    user.file("lock").mkdir(parents=True)
    status, printed = user.run("account", ACCOUNT)
    assert (status, "cannot remember" in printed, "USD" in printed) == (6, True, False), printed


@pytest.mark.parametrize("name", LISTS)
def test_a_list_states_its_height_and_waits_for_the_least_that_is_asked(network, name):
    url, least = f"{network.urls[0]}/v1/{name}", network.get(0, "/v1/status")["executed"] + 3
    with urllib.request.urlopen(f"{url}?min_height={least}&timeout_ms=60000") as answer:
        stated = int(answer.headers["Tallyrun-Height"])
    assert least <= stated <= network.get(0, "/v1/status")["proposed"] + 1
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(f"{url}?min_height={10**9}&timeout_ms=50")
    assert json.load(refusal.value)["code"] == "behind"


def test_no_list_is_older_than_what_a_reader_has_seen(network, user):
    with cut_off(network) as home:
        height = pay(network).height
        assert user.run("account", ACCOUNT, "--min-height", height)[0] == 0
        status, printed = user.run("parties", urls=[home])
        assert status == 0 and "member" in printed, printed
        assert height <= int(re.search(r"at height (\d+)", printed)[1]) <= user.height
        client = t.Client(network.genesis, [home, *network.urls[1:]], min_height=height)
        with t.BlockingClient(client) as client:
            parties = client.unverified("/v1/parties", timeout=PATIENCE)
            assert parties and height <= parties.height <= client.min_height


def test_a_python_read_is_not_older_than_a_place_that_the_caller_was_told(network):
    with cut_off(network) as home:
        paid = pay(network)
        with t.BlockingClient(t.Client(network.genesis, [home, *network.urls[1:]])) as client:
            assert client.lookup(paid.result.envelope, timeout=PATIENCE).height == paid.height
            assert client.account(ACCOUNT, timeout=PATIENCE).height >= paid.height


def test_a_false_receipt_blocks_no_python_read(network):
    def give_receipt(*_: object) -> tuple[int, bytes]:
        was_asked.append(None)
        return 200, encode(Receipt(10**15, 0), Fate)

    was_asked = []
    with false_api(give_receipt) as giver:
        client = t.Client(network.genesis, [giver, *network.urls[1:]])
        with t.BlockingClient(client) as client:
            # It outlives the test, so nothing ever shows that the receipt is false.
            expiry = time.time_ns() // 1_000_000 + 86_400_000
            entries = [t.Entry("", False, t.Freeze(ACCOUNT))]
            unsent = t.Envelope.sign(network.genesis.network, expiry, 1, entries, [MEMBER])
            eventually(lambda: client.lookup(unsent, timeout=3) and len(was_asked) > 1)
            assert client.account(ACCOUNT, timeout=PATIENCE).height >= 1


def in_short_calls(call: Callable[[], object]) -> object:
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with contextlib.suppress(t.DeadlineError, TimeoutError):
            return call()
    raise AssertionError("no call got past the home")


@pytest.mark.parametrize("answer", [(200, b"\0"), (502, b""), SILENCE], ids=["none", "bad", "mute"])
def test_no_home_hides_an_ending_from_python(network, answer):
    until = time.time_ns() // 1_000_000 + 600_000
    sale = t.Instruction(0, t.Side.DELIVER, ACCOUNT, 1, 101, 1, 0, f"T-{time.time_ns()}", until)
    send(network, [sale, sale.cancellation])
    with false_api(lambda *_: answer) as home, client_of(network, home) as client:
        assert client.ending(sale, timeout=PATIENCE / 2)
    with false_api(lambda *_: answer) as home, client_of(network, home) as client:
        assert in_short_calls(lambda: next(client.notices(0, timeout=2)))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_short_reads_in_python_get_past_a_silent_home(network, is_cancelled):
    with false_api(lambda *_: SILENCE) as home, asyncio.Runner() as runner:
        client = t.Client(network.genesis, [home, *network.urls[1:]])

        async def read() -> t.CertifiedAccount:
            async with asyncio.timeout(2 if is_cancelled else None):
                return await client.account(ACCOUNT, timeout=PATIENCE if is_cancelled else 2)

        try:
            assert in_short_calls(lambda: runner.run(read()))
        finally:
            runner.run(client.close())


def test_a_payment_in_a_new_asset_waits_for_the_list_as_long_as_for_any_answer(network, user):
    def slowly(path: str, body: bytes) -> tuple[int, bytes]:
        if path.startswith("/v1/assets"):
            time.sleep(3.5)
        return forward(network, path, body)

    issuer = t.SecretKey.development(101)
    [asset] = send(network, [t.CreateAsset(101, "LATE", 2)], issuer).result.created
    issued = send(network, [t.Issue(ACCOUNT, asset, 100)], issuer)
    with false_api(slowly) as url:
        terms = f"1 LATE --from {ACCOUNT} --to 101 --timeout {PATIENCE}s"
        eventually(lambda: network.get(1, "/v1/status")["executed"] >= issued.height)
        status, printed = user.run("transfer", *terms.split(), urls=[url] * 4)
    assert status == 0 and "1.00 LATE" in printed, printed


def test_an_export_keeps_no_row_of_a_run_that_never_became_visible(network, user, postgres):
    paid, books = pay(network, "TRUE"), postgres.create()
    export = ["export", "--postgres", books, "--until"]
    assert user.run(*export, paid.height - 1)[0] == 0

    # Whoever has a quorum's keys invents a block, and the run fails when its shards have committed.
    payment = t.Entry("INVENTED", False, t.Transfer(200, 201, t.CASH, 5))
    envelope = t.Envelope.sign(network.genesis.network, 0, 0, [payment], [MEMBER])
    result = EnvelopeResult(envelope.id, 0, (t.Outcome.SETTLED,), (), ())
    block = t.CertifiedBlock((encode(result),), (), (bytes(envelope),), None)
    checkpoint = replace(paid.proof.checkpoint, results_root=tree_root(block.leaves))
    proof = CheckpointProof((), certify(network.genesis, checkpoint, range(3)))
    readers.ask(
        books,
        """CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE $$no$$; END';
           CREATE CONSTRAINT TRIGGER fail AFTER UPDATE ON progress INITIALLY DEFERRED
               FOR EACH ROW EXECUTE FUNCTION fail()""",
    )
    page = b"\1" + encode(replace(block, proof=proof))
    with false_api(in_the_first_epoch(lambda *_: (200, page))) as liar:
        assert user.run(*export, paid.height, urls=[liar] * 4)[0] == 1
    rows = f"SELECT reference FROM written_transactions WHERE height = {paid.height}"
    assert readers.ask(books, rows) == "INVENTED"

    readers.ask(books, "DROP TRIGGER fail ON progress")
    assert user.run(*export, paid.height)[0] == 0
    assert readers.ask(books, rows) == "TRUE"


def test_an_export_once_has_all_that_was_certified_although_its_home_is_cut_off(
    network, user, postgres
):
    books = postgres.create()
    with cut_off(network) as home:
        paid = pay(network)
        assert user.run("export", "--postgres", books, "--once", urls=[home])[0] == 0
    assert int(readers.ask(books, "SELECT height FROM progress")) >= paid.height


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT])
def test_an_export_that_is_stopped_short_of_its_height_has_not_succeeded(user, postgres, stop):
    with user.start("export", "--postgres", postgres.create(), "--until", 10**9) as export:
        assert "opening balances" in export.stdout.readline()
        export.send_signal(stop)
        export.communicate()
    assert export.returncode == 6


def test_an_export_waits_longer_each_time_for_a_block_that_is_slow_to_come(network, user, postgres):
    def slowly(path: str, _: bytes) -> tuple[int, bytes]:
        time.sleep(0.5)
        return forward(network, path)

    words = ["export", "--postgres", postgres.create(), "--until", 1, "--timeout", "200ms"]
    with false_api(slowly) as url:
        assert user.run(*words, urls=[url] * 4)[0] == 0


def test_an_export_names_no_party_for_a_key_that_it_has_given_up(network, user, postgres):
    old, other = t.SecretKey.development(7), t.SecretKey.development(8)
    new = t.SecretKey.generate().prove(network.genesis.network, t.ForSigning(7))
    entries = [
        t.Entry("BEFORE", False, t.RotateKey(7, new)),
        t.Entry("AFTER", False, t.Transfer(108, 101, t.CASH, 1)),
    ]
    height, books = send(network, entries, other, old).height, postgres.create()
    assert user.run("export", "--postgres", books, "--until", height)[0] == 0
    signed = f"""SELECT reference, array_agg(party ORDER BY position)
                 FROM transactions JOIN signers USING (height, index)
                 WHERE height = {height} GROUP BY reference, index ORDER BY index"""
    assert readers.ask(books, signed).split() == ["BEFORE|{8,7}", "AFTER|{8,NULL}"]
