"""One table: every proven read, by every reader, across a change of epoch and against forgeries.

The network has had one change of epoch. Each read is made of something from before it and of
something from after it, with reads open to all and with reads for parties only. The truth comes
from an honest validator's JSON, which no reader has a part in reading.
"""

import asyncio
import contextlib
import functools
import inspect
import itertools
import json
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace

import pytest

import readers
import tallyrun as t
from devnet import PATIENCE, ROOT, TALLYRUN, Devnet, eventually
from false_api import false_api, in_the_first_epoch
from readers import ACCOUNT, MEMBER, Question, Reading
from retired_quorum import RetiredQuorum
from tallyrun._codec import U64, Bytes32, Bytes64, decode_as, encode
from tallyrun._hashing import Path, digest
from tallyrun.accounts import StateSummary
from tallyrun.genesis import Asset
from tallyrun.keys import sign_pass
from tallyrun.proofs import Checkpoint, CheckpointProof, EnvelopeResult, Fate

GOVERNOR = t.SecretKey(digest("development-governor", b""))
ISSUER = 101
BOTH, NOW = ("old", "new"), ("new",)

FALSE_PROOFS = [
    RetiredQuorum.signed_at_its_own_height,
    RetiredQuorum.signed_at_an_old_height,
    RetiredQuorum.signed_with_the_time_of_today,
    RetiredQuorum.linked_from_the_first_height,
    RetiredQuorum.linked_to_a_far_height,
    RetiredQuorum.linked_to_a_false_close,
    RetiredQuorum.spliced_onto_the_true_close,
    RetiredQuorum.signed_in_a_false_epoch,
]
FALSE_EXPIRY, FALSE_CHANGES = RetiredQuorum.statement_of_expiry, RetiredQuorum.false_changes
# A pass has no part in checking a proof. So where only parties may read, these stand for the rest.
SAMPLE = {
    RetiredQuorum.signed_with_the_time_of_today,
    RetiredQuorum.linked_from_the_first_height,
    FALSE_EXPIRY,
    FALSE_CHANGES,
}


@dataclass(frozen=True)
class Row:
    eras: tuple[str, ...]
    forgeries: list[Callable]
    calls: dict[str, list[str]]
    """The readers that can make this read, and what each of them calls it."""


def sdks(rust: str, python: str, java: str, **others: str) -> dict[str, list[str]]:
    named = {"rust": rust, "python": python, "java": java, **others}
    return {reader: calls.split() for reader, calls in named.items() if calls}


SENDING = (
    "transfer instruct cancel trade sweep upkeep govern submit sign book settle waive withhold "
    "settler line prices pledge release close-out recover"
)
TABLE = {
    "submit": Row(
        NOW,
        FALSE_PROOFS,
        sdks("submit", "submit", "submit", command_line=SENDING),
    ),
    "result": Row(
        BOTH,
        [*FALSE_PROOFS, FALSE_EXPIRY],
        sdks("lookup", "lookup", "lookup", command_line="result"),
    ),
    "result by id": Row(
        BOTH, FALSE_PROOFS, sdks("lookup_id", "lookup", "lookup", command_line="result")
    ),
    "expiry": Row(BOTH, [FALSE_EXPIRY], sdks("lookup", "lookup", "lookup", command_line="result")),
    "account": Row(
        NOW,
        FALSE_PROOFS,
        sdks("account account_from present_height", "account", "account", command_line="account"),
    ),
    "assets": Row(NOW, FALSE_PROOFS, sdks("assets", "assets", "assets", command_line="assets")),
    "statement": Row(NOW, FALSE_PROOFS, sdks("positions", "", "", command_line="statement")),
    "series": Row(NOW, FALSE_PROOFS, sdks("series guard_from", "series", "series")),
    "used id": Row(NOW, FALSE_PROOFS, sdks("used_id", "used_id", "usedId")),
    "turns": Row(BOTH, FALSE_PROOFS, sdks("turns_at", "", "")),
    "line": Row(NOW, FALSE_PROOFS, sdks("line", "line", "line")),
    "prices": Row(NOW, FALSE_PROOFS, sdks("prices", "prices", "prices", command_line="cover")),
    "ending": Row(
        BOTH,
        FALSE_PROOFS,
        sdks(
            "ending ending_by_id obligation_end",
            "ending obligation_end",
            "ending",
            command_line="ending",
        ),
    ),
    "notices": Row(
        BOTH, FALSE_PROOFS, sdks("notices", "notices", "notices", command_line="notices")
    ),
    "blocks": Row(
        BOTH, FALSE_PROOFS, sdks("blocks follow", "blocks follow", "blocks", export="export")
    ),
    "renewal": Row(("old",), FALSE_PROOFS, sdks("proof_of", "proof_of", "", command_line="verify")),
    "trust": Row(NOW, [FALSE_CHANGES], sdks("trust", "trust", "trust", command_line="epoch")),
    "epochs": Row(NOW, [FALSE_CHANGES], sdks("learn_epochs", "", "", command_line="epoch")),
}
CELLS = [(read, reader) for read, row in TABLE.items() for reader in row.calls]

# All else that a client offers. It asks no validator, or gives one's word and says so.
UNPROVEN = {
    "rust": "new sign sign_with verifier committee min_height survey status unverified "
    "pending_sides pending_page obligations elsewhere validators sign_with_at "
    "instructions list now sign_at declaration ask_around confirmation resume "
    "agreed_obligations_of lines agreed_lines window sees_shortage "
    "agreed_obligation agreed_obligations agreed_pending_sides agreed_due agreed_list "
    "fails notices_since agreed_notices_since places agreed_names agreed_holders "
    "page_through_obligations",
    "python": "open close sign survey instructions pending_sides obligations lines unverified",
    "java": "builder sign prove pendingOf pendingFor sidesOf sidesFor obligations lines "
    "minHeight memory close",
    "command_line": "devnet instructions parties mandates motions governors status pass "
    "obligations entitlements iso keys genesis config init confirm node completions help "
    "choose-chain monitor",
}


@dataclass(frozen=True)
class Listing:
    asset: Asset
    supply: U64


@dataclass(frozen=True)
class RegistryOutline:
    content: Bytes32
    assets: Bytes32
    max_bytes: U64


@dataclass(frozen=True)
class CertifiedAssets:
    """As docs/reference/wire.md has it."""

    listings: tuple[Listing, ...]
    registry: RegistryOutline
    summary: StateSummary
    proof: CheckpointProof


@dataclass(frozen=True)
class CertifiedTurn:
    envelope: bytes
    result: EnvelopeResult
    path: Path
    proof: CheckpointProof


@dataclass(frozen=True)
class Numbered:
    id: U64
    account: t.Account


@dataclass(frozen=True)
class Level:
    siblings: tuple[Bytes32, ...]


@dataclass(frozen=True)
class AccountSet:
    accounts: tuple[Numbered, ...]
    neighbours: tuple[Bytes64, ...]
    siblings: tuple[Level, ...]


@dataclass(frozen=True)
class Shown:
    listings: tuple[Listing, ...]


@dataclass(frozen=True)
class Hidden:
    digest: Bytes32


@dataclass(frozen=True)
class PositionsPage:
    is_of_a_member: bool
    of: U64
    sets: tuple[AccountSet, ...]
    assets: tuple[Shown | Hidden, ...]
    parties: bytes | None
    registry: RegistryOutline
    summary: StateSummary
    checkpoint: Checkpoint
    proof: CheckpointProof
    next: U64 | None


# The API's paths whose answers hold a proof, and the types of those answers.
ANSWERS = {
    "/v1/envelopes": Fate,
    "/v1/envelopes/{id}": Fate,
    "/v1/accounts/{id}": t.CertifiedAccount,
    "/v1/members/{id}/lines/{id}": t.CertifiedLine,
    "/v1/members/{id}/prices": t.CertifiedPrices,
    "/v1/assets": CertifiedAssets,
    "/v1/positions": PositionsPage,
    "/v1/turns/{id}": CertifiedTurn,
    "/v1/guards/{id}": t.CertifiedGuard,
    "/v1/endings/{id}": t.CertifiedNotice | None,
    "/v1/members/{id}/notices": tuple[t.CertifiedNotice, ...],
    "/v1/blocks": tuple[t.CertifiedBlock, ...],
    "/v1/checkpoints/{id}": CheckpointProof,
    "/v1/epochs": readers.Changes,
}
# An error must name what was wrong with the answer, and not only say that the time is up.
CLEAR = re.compile(
    "false answer|rests on the keys|not in office|do not lead|something other than|too few"
    "|not known here|does not verify|no chain of epochs|differs from what is remembered"
)


def now_ms() -> int:
    return time.time_ns() // 1_000_000


@dataclass(frozen=True)
class Era:
    """What there is to read of one epoch."""

    envelope: t.Envelope
    """It takes a turn, uses an id, and then gives an instruction and cancels it."""
    height: int
    notice: int
    unsent: t.Envelope
    """It has expired within the epoch."""


class World:
    def __init__(self, network: Devnet, is_open: bool) -> None:
        self.network, self.genesis, self.is_open = network, network.genesis, is_open
        self._pass = sign_pass(MEMBER, self.genesis.network, now_ms() + 3_600_000, "")
        seed = digest("development-party", b"\0")
        assert t.SecretKey(seed).public == MEMBER.public
        key = f'purpose = "party"\ndevelopment = true\nseed = "{seed.hex()}"\n'
        (network.folder / "member.key").write_text(key)

        with t.BlockingClient(t.Client(self.genesis, network.urls, reader=MEMBER)) as client:
            client.submit(self.payment())
            prices = t.PostPrices(0, 1, now_ms(), (t.Quote(t.CASH, 1, 1),))
            client.submit(client.sign([prices, t.SetLine(0, 1, 5)], [MEMBER]))
            issuer = [t.SecretKey.development(ISSUER)]
            listing = client.sign([t.CreateAsset(ISSUER, "NEW", 2)], issuer)
            [self.new_asset] = client.submit(listing).result.created
            client.submit(client.sign([t.Issue(ACCOUNT, self.new_asset, 10**9)], issuer))
            self.eras = {"old": self._live_through_an_era(client, notice=0)}
            self.saved_in_the_old_epoch = {
                read: self.saved(read, "old") for read in ("result", "ending", "account", "expiry")
            }
            receipt = json.dumps(self.saved_in_the_old_epoch["result"])
            (network.folder / "receipt.json").write_text(receipt)
            parameters = self.genesis.parameters
            parameters = replace(parameters, max_skew_ms=parameters.max_skew_ms + 1)
            decision = t.Propose(t.Reconfigure(t.SetParameters(parameters)))
            client.submit(client.sign([decision], [GOVERNOR]))
            eventually(lambda: all(self.get("/v1/status", nth)["epoch"] == 1 for nth in range(4)))
            self.eras["new"] = self._live_through_an_era(client, notice=1)
        self.changes = decode_as(readers.Changes, self.forward("/v1/epochs?after=0")[1])
        self.end = self.changes[0].certificate.checkpoint
        self.retired = RetiredQuorum(self.genesis, self.changes[0])

    def payment(self) -> t.Envelope:
        return self._sign([t.Transfer(ACCOUNT, 200, t.CASH, 1)], now_ms() + 60_000)

    def question(self, read: str, era: str, **details: object) -> Question:
        """By a reader that knows of the change of epoch, and has all honest validators to ask."""
        facts = self.eras[era]
        envelope = {"submit": self.payment(), "expiry": facts.unsent}.get(read, facts.envelope)
        question = Question(
            read=read,
            genesis=str(self.network.folder / "genesis.json"),
            urls=self.network.urls,
            memory=readers.save(self.changes),
            # Submitting takes no pass, so verifying the result must take none either.
            has_pass=read not in ("submit", "trust", "epochs"),
            within_ms=PATIENCE * 1000,
            envelope=bytes(envelope).hex(),
            height=facts.height,
            notice=facts.notice,
            checkpoint=self.end.id.hex(),
        )
        return replace(question, **details)

    def check(self, question: Question, reading: Reading) -> None:
        """The reader has found the truth, and remembers nothing else."""
        words = {"expiry": "expired", "trust": "followed", "epochs": "followed", "assets": "NEW 2"}
        words["used id"] = "settled"
        if word := words.get(question.read):
            assert reading.answer == word, reading
        else:
            assert isinstance(reading.answer, list), reading
            is_of_now = TABLE[question.read].eras == NOW
            height = reading.answer[0] if is_of_now else question.height
            [block] = self.get(f"/v1/blocks?height={height}&limit=1")
            assert reading.answer == readers.place(block["proof"])
        memory = readers.load(reading.memory)
        assert (memory.ends, memory.closing) == ([self.end], None)
        assert self.get(f"/v1/blocks?height={max(reading.min_height, 1)}&limit=1")

    def saved(self, read: str, era: str) -> dict:
        """What a reader would keep of an answer, as the API gives it."""
        facts = self.eras[era]
        if read == "expiry":
            path = path_of_expiry(facts.unsent)
            statements = [self.get(path, validator)["expired"] for validator in range(3)]
            return {"envelope": envelope_json(facts.unsent), "expired": statements}
        paths = {
            "result": f"/v1/envelopes/{facts.envelope.id.hex()}",
            "ending": f"/v1/endings/{facts.envelope.content.entries[-2].transaction.id.hex()}",
            "account": f"/v1/accounts/{ACCOUNT}?min_height={facts.height}",
        }
        return self.get(paths[read])

    def get(self, path: str, validator: int = 0) -> dict:
        status, body = self.forward(path, validator=validator, accept="application/json")
        assert status == 200, body
        return json.loads(body)

    def forward(
        self, path: str, body: bytes = b"", validator: int = 0, accept: str | None = None
    ) -> tuple[int, bytes]:
        binary = "application/octet-stream"
        headers = {"Accept": accept or binary, "Content-Type": binary}
        headers["Authorization"] = f"Bearer {self._pass}"
        request = urllib.request.Request(self.network.urls[validator] + path, body or None, headers)
        try:
            with urllib.request.urlopen(request, timeout=PATIENCE) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()

    def _live_through_an_era(self, client: t.BlockingClient, notice: int) -> Era:
        tomorrow = now_ms() + 86_400_000
        sale = t.Instruction(0, t.Side.DELIVER, ACCOUNT, 1, 101, 1, 0, f"T-{notice}", tomorrow)
        # The envelopes expire within their epoch, of which its validators could then say anything.
        while True:
            guarded = [
                t.Turn(0, f"S-{notice}"),
                t.Once(0, f"I-{notice}", tomorrow),
                t.Unfreeze(ACCOUNT),
            ]
            envelope = self._sign([*guarded, sale, sale.cancellation], now_ms() + 1_500)
            if isinstance(result := client.submit(envelope, timeout=PATIENCE), t.Certified):
                break
        unsent = self._sign([sale], envelope.content.expiry)
        path = path_of_expiry(unsent)
        eventually(lambda: all("expired" in self.get(path, nth) for nth in range(4)))
        return Era(envelope, result.height, notice, unsent)

    def _sign(self, transactions: list, expiry: int) -> t.Envelope:
        entries = [t.Entry.of(transaction) for transaction in transactions]
        return t.Envelope.sign(self.genesis.network, expiry, time.time_ns(), entries, [MEMBER])


def path_of_expiry(envelope: t.Envelope) -> str:
    content = envelope.content
    return f"/v1/envelopes/{content.id.hex()}?expiry={content.expiry}&body={content.body.hex()}"


class Liars:
    """Four validators that repeat an honest one, with a forgery in place of its proof."""

    def __init__(self, world: World, url: str) -> None:
        self._world, self._url = world, url

    def urls(self, forgery: Callable) -> list[str]:
        return [f"{self._url}/{forgery.__name__}/{validator}" for validator in range(4)]

    @staticmethod
    def answer(world: World, target: str, body: bytes) -> tuple[int, bytes]:
        name, validator, path = re.fullmatch(r"/(\w+)/(\d)(/.*)", target).groups()
        forgery = getattr(RetiredQuorum, name)
        route = re.sub(r"/[0-9a-f]+(?=/|$)", "/{id}", path.partition("?")[0])
        if route == "/v1/epochs":
            is_done = "after=2" in path
            return 200, encode(() if is_done else world.retired.false_changes(), readers.Changes)
        if forgery is FALSE_EXPIRY and (asked := re.search(r"/(\w{64})\?.*expiry=(\d+)", path)):
            subject = bytes.fromhex(asked[1]), int(asked[2])
            return 200, encode(forgery(world.retired, int(validator), *subject), Fate)
        if route == "/v1/parties":
            return world.forward(path, accept="application/json")
        if route == "/v1/blocks":
            path = re.sub(r"&limit=\d+", "", path) + "&limit=1"
        status, truth = world.forward(path, body)
        if status != 200 or route not in ANSWERS:
            return status, truth

        def falsify(answer: object) -> object:
            if isinstance(answer, tuple):
                return tuple(map(falsify, answer[:1]))
            if not hasattr(answer, "proof"):
                return answer
            return replace(answer, proof=forgery(world.retired, answer.proof.checkpoint))

        return 200, encode(falsify(decode_as(ANSWERS[route], truth)), ANSWERS[route])


@pytest.fixture(scope="module", params=["anyone", "parties"])
def world(request, tmp_path_factory):
    options = ["--accounts", "300", "--close-every", "2s"]
    with Devnet(tmp_path_factory.mktemp("network"), *options) as network:
        for validator in range(4) if request.param == "parties" else []:
            network.kill(validator)
            network.start(validator, api={"readers": "parties"})
            network.wait_until_healthy(validator)
        yield World(network, is_open=request.param == "anyone")


@pytest.fixture(scope="module")
def liars(world):
    with false_api(functools.partial(Liars.answer, world)) as url:
        yield Liars(world, url)


@pytest.fixture(scope="module")
def patient_liars(world):
    """All but the first confirm the true epochs, so that a reader goes on to their forgeries."""

    def answer(target: str, body: bytes) -> tuple[int, bytes]:
        if confirming := re.fullmatch(r"/\w+/[123](/v1/epochs.*)", target):
            return world.forward(confirming[1])
        return Liars.answer(world, target, body)

    with false_api(answer) as url:
        yield Liars(world, url)


@pytest.fixture(scope="module")
def java():
    with contextlib.closing(readers.Java()) as java:
        yield java


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(readers.Postgres()) as postgres:
        yield postgres


@pytest.fixture
def ask(request, reader, world) -> Callable[[Question], Reading]:
    if reader == "export":
        return readers.Export(request.getfixturevalue("postgres"), world.network.urls)
    return request.getfixturevalue("java") if reader == "java" else getattr(readers, reader)


def for_each(cases: Iterable[tuple], check: Callable[..., None]) -> None:
    """Runs them side by side, since each mostly waits, and reports every one that fails."""
    with ThreadPoolExecutor(18) as threads:
        runs = {case: threads.submit(check, *case) for case in cases}
    failures = [
        f"{[getattr(part, '__name__', part) for part in case]}: {run.exception()!r:.600}"
        for case, run in runs.items()
        if run.exception()
    ]
    if failures:
        pytest.fail("\n".join(failures), pytrace=False)


@pytest.mark.parametrize(("read", "reader"), CELLS)
def test_a_read_crosses_a_change_of_epoch(world, read, ask):
    def check(era: str, knowledge: str) -> None:
        known = world.changes if knowledge == "knows of the change" else ()
        question = world.question(read, era, memory=readers.save(known), within_ms=20_000)
        world.check(question, ask(question))

    knowledge = ["has only the genesis", "knows of the change"]
    for_each(itertools.product(TABLE[read].eras, knowledge), check)


@pytest.mark.parametrize(("read", "reader"), CELLS)
def test_a_retired_quorum_proves_nothing(world, liars, patient_liars, read, ask, full_size):
    # Trusting a checkpoint is how a reader that has only the genesis finds the true epochs.
    known = readers.save(() if read == "trust" else world.changes)

    def check(era: str, forgery: Callable) -> None:
        urls = (liars if forgery is FALSE_CHANGES else patient_liars).urls(forgery)
        question = world.question(read, era, urls=urls, memory=known)
        # A reader that has only liars to ask gets no answer, however long it is given.
        for within_ms in (400 << doublings for doublings in range(6)):
            reading = ask(replace(question, within_ms=within_ms))
            assert reading.answer is None, f"it believed {reading.answer}"
            assert replace(readers.load(reading.memory), height=0) == readers.load(known), reading
            if reading.earlier_height is None:
                assert reading.min_height <= world.end.height + 1, reading
            else:
                assert reading.min_height == reading.earlier_height, reading
            # Either of these would mean that the forgery was not looked at.
            assert forgery is FALSE_CHANGES or "was deceived" not in reading.error, reading
            if CLEAR.search(reading.error) and "confirmed the latest epoch" not in reading.error:
                break
        else:
            raise AssertionError(f"this does not say what was wrong: {reading.error}")

        question = replace(question, urls=[question.urls[0], *world.network.urls])
        world.check(question, ask(question))

    forgeries = [it for it in TABLE[read].forgeries if world.is_open or full_size or it in SAMPLE]
    for_each(itertools.product(TABLE[read].eras, forgeries), check)


def keeping_quiet(world: World):
    """``Liars`` that say that the first epoch has not ended."""
    return false_api(in_the_first_epoch(functools.partial(Liars.answer, world)))


@pytest.mark.parametrize(("read", "reader"), [it for it in CELLS if it[1] != "export"])
def test_a_new_reader_asks_around_before_it_believes_its_home(world, liars, read, ask):
    def check(home: str) -> None:
        urls = [home, *world.network.urls[1:]]
        question = world.question(read, TABLE[read].eras[-1], urls=urls, memory=readers.save(()))
        world.check(question, ask(question))

    with keeping_quiet(world) as url:
        stale = Liars(world, url).urls(RetiredQuorum.signed_with_the_time_of_today)[0]
        for_each(zip([stale, liars.urls(RetiredQuorum.signed_in_a_false_epoch)[0]]), check)


@pytest.mark.parametrize("reader", ["rust", "python", "java", "command_line"])
def test_a_new_reader_whose_list_is_out_of_date_says_so(world, ask):
    with false_api(lambda *_: (502, b"")) as gone:
        urls = [world.network.urls[0], *(f"{gone}/{nth}" for nth in range(3))]
        question = world.question("account", "new", urls=urls, memory=readers.save(()))
        until(lambda reading: "the list is up to date" in reading.error, ask, question)


def test_a_new_export_asks_around_before_it_believes_its_home(world, postgres):
    with keeping_quiet(world) as url:
        home = Liars(world, url).urls(RetiredQuorum.signed_at_an_old_height)[0]
        urls, database = [home, *world.network.urls[1:]], postgres.create()
        question = world.question("blocks", "old", urls=urls, memory=readers.save(()))
        with readers.shell(question) as user:
            done = user.run("export", "--postgres", database, "--until", 1, *user.options)
    assert done.returncode == 0, done.stderr
    [block] = decode_as(ANSWERS["/v1/blocks"], world.forward("/v1/blocks?height=1&limit=1")[1])
    assert (
        readers.ask(database, "SELECT checkpoint FROM progress") == block.proof.checkpoint.id.hex()
    )
    assert readers.load(readers.stored_memory(database)).ends == [world.end]


@pytest.mark.parametrize("reader", ["rust", "python", "java", "command_line"])
@pytest.mark.parametrize("read", ["account", "result"])
def test_a_reader_that_was_deceived_says_so_although_its_home_keeps_it_up(world, liars, read, ask):
    urls = [liars.urls(RetiredQuorum.signed_in_a_false_epoch)[0], *world.network.urls[1:]]
    deceived = readers.save(world.retired.false_changes())
    reading = ask(world.question(read, "new", urls=urls, memory=deceived))
    assert reading.answer is None and "was deceived" in reading.error, reading


def with_other_decimals(true: CertifiedAssets, rehashed: int) -> CertifiedAssets:
    """It needs no keys. So many of the hashes above the list are made to fit it."""
    *others, last = true.listings
    listings = (*others, replace(last, asset=replace(last.asset, decimals=6)))
    pages = (listings[first : first + 64] for first in range(0, len(listings), 64))
    hashes = b"".join(digest("asset-page", encode(page, tuple[Listing, ...])) for page in pages)
    registry = replace(true.registry, assets=digest("assets", hashes))
    summary = replace(true.summary, registry=digest("registry", encode(registry)))
    changes = [("listings", listings), ("registry", registry), ("summary", summary)]
    return replace(true, **dict(changes[: rehashed + 1]))


@pytest.mark.parametrize("rehashed", range(3))
def test_no_number_of_liars_changes_what_a_payment_in_a_new_asset_pays(world, rehashed):
    def answer(path: str, body: bytes) -> tuple[int, bytes]:
        status, truth = world.forward(path, body)
        if path.startswith("/v1/assets"):
            return 200, encode(with_other_decimals(decode_as(CertifiedAssets, truth), rehashed))
        return status, truth

    def transfer(urls: list[str], **details: int) -> subprocess.CompletedProcess:
        with readers.shell(world.question("account", "new", urls=urls, **details)) as user:
            terms = f"1 NEW --from {ACCOUNT} --to {payee} --key {user.key}"
            return user.run("transfer", *terms.split(), *user.options)

    payee = 210 + rehashed
    with false_api(answer) as liar:
        done = transfer([liar] * 4, within_ms=1000)
        assert done.returncode == 1 and "no later one could be proven" in done.stderr, done
        done = transfer([liar, liar, *world.network.urls[2:]])
    height, _ = readers.place(json.loads(done.stdout)["certified"]["proof"])
    read = world.forward(f"/v1/accounts/{payee}?min_height={height}")[1]
    assert t.CertifiedAccount.parse(read).balance(world.new_asset) == 100


def verify(world: World, saved: dict) -> subprocess.CompletedProcess:
    with readers.shell(world.question("result", "new")) as user:
        (user.folder / "saved.json").write_text(json.dumps(saved))
        return user.run("verify", user.folder / "saved.json", "--network", user.folder)


@pytest.mark.parametrize("read", ["result", "ending", "account", "expiry"])
def test_verify_takes_what_is_proven_today_and_nothing_that_retired_keys_signed(world, read):
    def check(era: str, forgery: Callable | None) -> None:
        saved = world.saved(read, era)
        if forgery is FALSE_EXPIRY:
            unsent = world.eras[era].unsent
            statements = (
                forgery(world.retired, nth, unsent.id, unsent.content.expiry) for nth in range(3)
            )
            saved["expired"] = [as_json(statement) for statement in statements]
        elif forgery:
            holder = saved.get("certified", saved)
            holder["proof"] = as_json(forgery(world.retired, checkpoint_of(holder["proof"])))
        done = verify(world, saved)
        assert (done.returncode == 0) == (forgery is None), done.stdout + done.stderr
        assert forgery is None or CLEAR.search(done.stdout + done.stderr), done.stderr

    forgeries = [FALSE_EXPIRY] if read == "expiry" else FALSE_PROOFS
    for_each(itertools.product(TABLE[read].eras, [None, *forgeries]), check)
    # Nothing tells a proof that was saved in the old epoch from one that its keys made today.
    done = verify(world, world.saved_in_the_old_epoch[read])
    assert done.returncode == 7 and "keys of epoch 0, which has ended" in done.stdout, done


def test_a_deceived_command_cannot_replace_the_epochs_that_another_has_learnt(world):
    def answer(path: str, _: bytes) -> tuple[int, bytes]:
        if "after=0" not in path:
            return 200, encode((), readers.Changes)
        # While this command waits for the liar, another finds the truth. Only one does, or
        # one that a later question began could still be writing when the folder is removed.
        with turn:
            if not others:
                trust = ("--trust", world.end.id.hex(), "--network", world.network.folder)
                others.append(user.run("epoch", *trust))
        return 200, encode(world.retired.false_changes(), readers.Changes)

    turn, others = threading.Lock(), []
    with false_api(answer) as url:
        question = world.question("epochs", "new", urls=[url] * 4, memory=readers.save(()))
        with readers.shell(question) as user:
            done = user.run("epoch", *user.options)
            assert (done.returncode, done.stdout) == (6, "") and CLEAR.search(done.stderr), done
            world.check(question, user.reading(answer="followed"))


class Withholder:
    """An honest validator, whose proof of the next epoch is lost on the way.

    A reader asks it for epochs once at the start. It asks again when a result has shown the end.
    """

    def __init__(self, world: World, has_seen_the_end: threading.Event) -> None:
        self._world, self._has_seen_the_end = world, has_seen_the_end
        self._was_polled = self._has_given_a_result = False

    def __call__(self, path: str, body: bytes) -> tuple[int, bytes]:
        if not path.startswith("/v1/epochs"):
            answer = self._world.forward(path, body)
            self._has_given_a_result |= path.startswith("/v1/envelopes")
            return answer
        if self._was_polled and self._has_given_a_result:
            self._has_seen_the_end.set()
        self._was_polled = True
        return 200, encode((), readers.Changes)


@pytest.mark.parametrize("reader", ["python", "command_line"])
@pytest.mark.parametrize("forgery", [RetiredQuorum.signed_at_an_old_height, FALSE_EXPIRY])
def test_a_closing_checkpoint_retires_its_keys_although_the_next_epoch_is_withheld(
    world, ask, forgery
):
    def answer(target: str, body: bytes) -> tuple[int, bytes]:
        _, _, validator, path = target.split("/", 3)
        if has_seen_the_end.is_set() and not path.startswith("v1/epochs"):
            return Liars.answer(world, target, body)
        return honest[int(validator)](f"/{path}", body)

    has_seen_the_end = threading.Event()
    honest = [Withholder(world, has_seen_the_end) for _ in range(4)]
    with false_api(answer) as url:
        urls, known = Liars(world, url).urls(forgery), readers.save(())
        reading = ask(world.question("result", "old", urls=urls, memory=known, within_ms=2000))
    assert reading.answer is None, f"it believed {reading.answer}"


@pytest.mark.parametrize("reader", ["rust", "python", "command_line"])
def test_a_closing_checkpoint_rules_out_any_other_end_of_its_epoch(world, ask):
    def answer(target: str, body: bytes) -> tuple[int, bytes]:
        _, _, validator, path = target.split("/", 3)
        if validator == "0":
            return honest(f"/{path}", body)
        # The liars speak only once the reader has verified the true end.
        if has_seen_the_end.is_set():
            return Liars.answer(world, target, body)
        return (200, encode((), readers.Changes)) if path.startswith("v1/epochs") else (502, b"")

    has_seen_the_end = threading.Event()
    honest = Withholder(world, has_seen_the_end)
    with false_api(answer) as url:
        urls = Liars(world, url).urls(RetiredQuorum.signed_in_a_false_epoch)
        question = world.question("result", "old", urls=urls, memory=readers.save(()))
        reading = ask(replace(question, within_ms=5000))
    assert has_seen_the_end.is_set()
    memory = readers.load(reading.memory)
    assert (reading.answer, memory.changes, memory.ends) == (None, (), [world.end])


REMEMBERING = ["rust", "python", "java", "command_line"]


def withholding_epochs(world: World):
    return false_api(Withholder(world, threading.Event()))


def until(condition: Callable[[Reading], bool], ask: Callable, question: Question) -> Reading:
    """For a read that can only time out. It is given longer until it has got far enough."""
    for within_ms in (400 << doublings for doublings in range(6)):
        if condition(reading := ask(replace(question, within_ms=within_ms))):
            return reading
    raise AssertionError(reading)


def is_rejected(reading: Reading) -> bool:
    assert reading.answer is None, f"it believed {reading.answer}"
    return bool(CLEAR.search(reading.error))


@pytest.mark.parametrize("reader", REMEMBERING)
def test_an_end_without_the_next_epoch_is_remembered_across_a_restart(world, liars, ask):
    with withholding_epochs(world) as url:
        question = world.question("result", "old", urls=[url] * 4, memory=readers.save(()))
        saved = until(lambda reading: readers.load(reading.memory).ends, ask, question).memory

    def check(forgery: Callable) -> None:
        question = world.question("result", "old", urls=liars.urls(forgery), memory=saved)
        assert until(is_rejected, ask, question).memory == saved

    forgeries = RetiredQuorum.signed_at_an_old_height, RetiredQuorum.signed_in_a_false_epoch
    for_each(zip([*forgeries, FALSE_EXPIRY]), check)
    question = world.question("result", "old", memory=saved)
    world.check(question, ask(question))


def test_a_command_that_is_killed_has_remembered_the_end_that_it_saw(world):
    has_seen_the_end = threading.Event()
    with false_api(Withholder(world, has_seen_the_end)) as url:
        question = world.question("result", "old", urls=[url] * 4, memory=readers.save(()))
        with readers.shell(question) as user:
            words = [TALLYRUN, "result", world.eras["old"].envelope.id.hex(), *user.options]
            with subprocess.Popen(words, env=user.environment) as command:
                has_seen_the_end.wait(PATIENCE)
                command.kill()
            assert readers.load(user.reading().memory).ends == [world.end]


def test_an_exporter_stores_an_end_although_no_blocks_follow(world, liars, postgres):
    export, database = readers.Export(postgres, world.network.urls), postgres.create()
    question = world.question("blocks", "old", memory=readers.save(()))
    assert export.complaint(question, database, 2) is None
    readers.ask(database, "DELETE FROM memory")
    with withholding_epochs(world) as url:
        export.complaint(replace(question, urls=[url] * 4, within_ms=3000), database, 3)
    assert readers.load(readers.stored_memory(database)).ends == [world.end]
    urls = liars.urls(RetiredQuorum.signed_in_a_false_epoch)
    assert CLEAR.search(export.complaint(replace(question, urls=urls, within_ms=3000), database, 3))
    assert export.complaint(question, database, world.eras["new"].height) is None


@pytest.mark.parametrize("reader", REMEMBERING)
@pytest.mark.parametrize("deceit", ["an end", "epochs", "a height"])
def test_trusting_a_checkpoint_replaces_all_that_retired_keys_made_a_reader_remember(
    world, ask, deceit
):
    invented = world.retired.false_changes()
    memory = {
        "an end": t.Memory(closing=invented[0].certificate),
        "epochs": t.Memory(invented, height=10**15),
        "a height": t.Memory(height=10**15),
    }[deceit]
    deceived = bytes(memory).hex()
    if deceit == "an end":
        question = world.question("result", "new", memory=deceived)
        until(lambda reading: "trust a recent checkpoint" in reading.error, ask, question)
    question = world.question("trust", "new", memory=deceived)
    world.check(question, trusted := ask(question))
    question = world.question("account", "new", memory=trusted.memory)
    world.check(question, ask(question))


@pytest.mark.parametrize("reader", REMEMBERING)
def test_a_height_that_retired_keys_signed_goes_when_their_epoch_is_seen_to_end(world, ask):
    with keeping_quiet(world) as url:
        urls = Liars(world, url).urls(RetiredQuorum.signed_at_a_far_height)
        deceived = ask(world.question("account", "new", urls=urls, memory=readers.save(())))
    assert readers.load(deceived.memory).height == 10**15
    informed = ask(world.question("result", "new", memory=deceived.memory))
    question = world.question("account", "new", memory=informed.memory)
    world.check(question, ask(question))


def test_a_python_client_recovers_from_a_false_end_without_a_restart(world):
    deceived = bytes(t.Memory(closing=world.retired.false_changes()[0].certificate))
    client = t.Client(world.genesis, world.network.urls, reader=MEMBER, memory=deceived)
    with t.BlockingClient(client) as client:
        with pytest.raises(t.DeceivedError):
            client.account(ACCOUNT, timeout=PATIENCE)
        client.trust(world.end.id, timeout=PATIENCE)
        assert client.account(ACCOUNT, timeout=PATIENCE).height > world.end.height


def test_a_python_verifier_that_has_verified_an_end_takes_no_more_signatures_of_that_epoch(world):
    [block, *_] = decode_as(ANSWERS["/v1/blocks"], world.forward("/v1/blocks?height=2&limit=1")[1])
    verifier, unsent = t.Verifier(world.genesis), world.eras["old"].unsent
    true = verifier.checkpoint(block.proof)
    assert verifier.is_behind
    with pytest.raises(t.ForgeryError, match="has ended"):
        verifier.checkpoint(world.retired.signed_at_an_old_height(true))
    subject = unsent.id, unsent.content.expiry
    with pytest.raises(t.ForgeryError, match="has ended"):
        verifier.expiry(world.retired.statement_of_expiry(0, *subject), *subject)
    verifier.follow(world.changes)
    assert verifier.checkpoint(block.proof) == true


@pytest.mark.parametrize("read", ["follow", "notices"])
def test_a_python_follower_hands_out_nothing_that_has_waited_while_its_epoch_ended(world, read):
    """The page is true but for its proofs, which retired keys have made."""

    def answer(path: str, _: bytes) -> tuple[int, bytes]:
        page = pages.pop() if pages else ()
        return 200, encode(page, ANSWERS[route])

    if read == "follow":
        route, start = "/v1/blocks", (world.eras["old"].height,)
        true = decode_as(ANSWERS[route], world.forward(f"{route}?height={start[0]}&limit=1")[1])
    else:
        route, start = "/v1/members/{id}/notices", (0,)
        true = decode_as(ANSWERS[route], world.forward("/v1/members/0/notices?from=0")[1])
    sign = world.retired.signed_at_its_own_height
    pages = [tuple(replace(item, proof=sign(item.proof.checkpoint)) for item in true)]

    async def follow(url: str) -> None:
        async with t.Client(world.genesis, [url]) as client:
            items = getattr(client, read)(*start, timeout=PATIENCE)
            await anext(items)
            client.verifier.follow(world.changes)
            # Its only validator has nothing more to say, so whatever comes has waited.
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(items), 0.2)

    with false_api(in_the_first_epoch(answer)) as url:
        asyncio.run(follow(url))


@pytest.mark.parametrize("reader", REMEMBERING)
def test_no_signature_is_checked_before_the_hashes_have_led_to_the_trusted_checkpoint(world, ask):
    """Checks take long, and retired keys can make any number of signatures that pass them."""
    first, _ = world.retired.false_changes()
    unsigned = replace(first, certificate=replace(first.certificate, signers=b""))
    was_passed_over = threading.Event()

    def answer(target: str, _: bytes) -> tuple[int, bytes]:
        _, who, path = target.split("/", 2)
        if who == "honest":
            was_passed_over.wait(PATIENCE)
            return world.forward(f"/{path}")
        if "after=0" in path:
            return 200, encode((unsigned,), readers.Changes)
        was_passed_over.set()
        return 200, encode((), readers.Changes)

    with false_api(answer) as url:
        urls = [f"{url}/{who}" for who in ("liar", "liar", "liar", "honest")]
        question = world.question("trust", "new", urls=urls, memory=readers.save(()))
        reading = ask(replace(question, within_ms=20_000))
        was_passed_over.set()
    world.check(question, reading)


@pytest.mark.parametrize("deceived", ["the user", "the database"])
def test_an_export_that_meets_invented_epochs_says_how_to_be_rid_of_them(world, postgres, deceived):
    database, invented = postgres.create(), readers.save(world.retired.false_changes())
    words = ["export", "--postgres", database, "--until", world.eras["new"].height]
    with readers.shell(world.question("blocks", "new")) as user:
        assert user.run(*words, *user.options).returncode == 0
        if deceived == "the user":
            user.remembered("memory").write_bytes(bytes.fromhex(invented))
        else:
            readers.ask(database, f"UPDATE memory SET saved = decode('{invented}', 'hex')")
        done = user.run(*words, *user.options)
        assert done.returncode == 1 and "tallyrun epoch --trust" in done.stderr, done.stderr
        assert user.run("epoch", "--trust", world.end.id.hex(), *user.options).returncode == 0
        if deceived == "the database":
            assert "DELETE FROM memory" in user.run(*words, *user.options).stderr
            readers.ask(database, "DELETE FROM memory")
        assert user.run(*words, *user.options).returncode == 0


def test_trusting_a_checkpoint_overrules_a_deceived_command_that_was_remembered_first(world, liars):
    def answer(path: str, _: bytes) -> tuple[int, bytes]:
        # While the truth is held up, another command is given invented epochs, and ends.
        with one_at_a_time:
            if not kept:
                with readers.shell(replace(question, urls=liars.urls(FALSE_CHANGES))) as elsewhere:
                    user.run("epoch", *elsewhere.options)
                kept.extend(readers.load(user.reading().memory).changes)
        return world.forward(path)

    kept, one_at_a_time = [], threading.Lock()
    with false_api(answer) as url:
        question = world.question("trust", "new", urls=[url] * 4, memory=readers.save(()))
        with readers.shell(question) as user:
            done = user.run("epoch", "--trust", world.end.id.hex(), *user.options)
            assert tuple(kept) == world.retired.false_changes() and done.returncode == 0, done
            world.check(question, user.reading(answer="followed"))


def test_trusting_a_checkpoint_fails_if_it_cannot_be_remembered(world):
    with readers.shell(world.question("trust", "new", memory=readers.save(()))) as user:
        user.remembered("lock").mkdir()
        done = user.run("epoch", "--trust", world.end.id.hex(), *user.options)
        assert done.returncode == 1 and "cannot remember" in done.stderr, done


def test_verify_does_not_pass_over_given_epochs_that_contradict_the_remembered(world):
    saved = world.saved("account", "new")
    forged = world.retired.signed_in_a_false_epoch(checkpoint_of(saved["proof"]))
    invented = readers.save(world.retired.false_changes())
    with readers.shell(world.question("epochs", "new")) as auditor:
        true_epochs = auditor.run("epoch", *auditor.options).stdout
    with readers.shell(world.question("epochs", "new", memory=invented)) as user:
        files = {name: user.folder / f"{name}.json" for name in ("saved", "epochs")}
        files["saved"].write_text(json.dumps(saved | {"proof": as_json(forged)}))
        files["epochs"].write_text(true_epochs)
        done = user.run("verify", files["saved"], "--epochs", files["epochs"], *user.options)
        assert done.returncode == 1 and "on how epoch 0 ended" in done.stderr, done


def test_renewing_a_proof_remembers_no_epochs_from_a_file(world, liars):
    urls = liars.urls(FALSE_CHANGES)
    with readers.shell(
        world.question("epochs", "new", urls=urls, memory=readers.save(()))
    ) as thief:
        false_epochs = thief.run("epoch", *thief.options).stdout
    with readers.shell(world.question("result", "old", memory=readers.save(()))) as user:
        files = {name: user.folder / f"{name}.json" for name in ("saved", "epochs")}
        files["saved"].write_text(json.dumps(world.saved_in_the_old_epoch["result"]))
        files["epochs"].write_text(false_epochs)
        words = ["verify", "--renew", files["saved"], "--epochs", files["epochs"]]
        done = user.run(*words, *user.options)
        assert readers.load(user.reading().memory).ends == [world.end]
        assert done.returncode == 1 and "on how epoch 0 ended" in done.stderr, done


def test_an_export_that_is_ahead_of_the_chain_has_not_caught_up(world, postgres):
    words = ["export", "--postgres", database := postgres.create(), "--once"]
    with readers.shell(world.question("blocks", "new")) as user:
        assert user.run(*words, *user.options).returncode == 0
    # This is how it would stand, had retired keys given it more blocks than there are.
    for table in "progress", "shards":
        readers.ask(database, f"UPDATE {table} SET height = 1000000000")
    with readers.shell(world.question("blocks", "new", within_ms=1000)) as user:
        done = user.run(*words, *user.options)
    assert done.returncode == 1 and "cannot find out" in done.stderr, done


def test_a_deceived_exporter_cannot_add_to_the_epochs_that_another_has_stored(world, postgres):
    def export(urls: list[str], until: int) -> subprocess.CompletedProcess:
        question = world.question("blocks", "new", urls=urls, memory=readers.save(()))
        with readers.shell(question) as user:
            return user.run("export", "--postgres", database, "--until", until, *user.options)

    def answer(target: str, body: bytes) -> tuple[int, bytes]:
        # While this exporter waits for the liar, another crosses the true end of the epoch.
        with one_at_a_time:
            export(world.network.urls, world.end.height + 1)
        return Liars.answer(world, target, body)

    database, one_at_a_time = postgres.create(), threading.Lock()
    # This leaves the database as it would have been before the first epoch ended.
    export(world.network.urls, 2)
    readers.ask(database, "DELETE FROM memory")
    with false_api(answer) as url:
        deceived = export(Liars(world, url).urls(RetiredQuorum.signed_in_a_false_epoch), 3)
    assert "contradicts what is known" in deceived.stderr, deceived
    honest = export(world.network.urls, world.eras["new"].height)
    assert honest.returncode == 0, honest.stderr
    assert readers.load(readers.stored_memory(database)).ends == [world.end]


def test_an_audit_holds_a_folder_to_the_ends_of_epochs_that_its_user_knows(world):
    def audit(known: readers.Changes) -> subprocess.CompletedProcess:
        with readers.shell(world.question("epochs", "new", memory=readers.save(known))) as user:
            return user.run("audit", "--config", world.network.folder / "validator-1/config.toml")

    assert audit(world.changes).returncode == 0
    # To a user who knows this other end, the folder is one that the retired keys have made up.
    done = audit(world.retired.false_changes()[:1])
    assert done.returncode == 1 and "differs from the certificate" in done.stdout, done


def test_an_audit_crosses_a_change_of_epoch(world):
    def audit() -> dict:
        config = world.network.folder / "validator-1/config.toml"
        return json.loads(
            subprocess.check_output([TALLYRUN, "audit", "--json", "--config", config])
        )

    eventually(lambda: int(audit()["certified"]) >= world.eras["new"].height)


def test_every_call_of_a_client_has_a_row_or_is_known_to_be_unproven():
    def calls(pattern: str, text: str) -> set[str]:
        return set(re.findall(pattern, text, re.MULTILINE))

    rust = "".join(path.read_text() for path in (ROOT / "crates/client/src").glob("*.rs"))
    rust = "".join(re.findall(r"^impl Client \{.*?^\}", rust, re.MULTILINE | re.DOTALL))
    java = (ROOT / "sdk/java/src/main/java/org/tallyrun/Client.java").read_text()
    routines = inspect.getmembers(t.Client, inspect.isroutine)
    usage = subprocess.check_output([TALLYRUN, "--help"], text=True)
    offered = {
        "rust": calls(r"^    pub (?:async )?fn (\w+)", rust),
        "python": {name for name, _ in routines if not name.startswith("_")},
        "java": calls(r"^  public [^=(]* (\w+)\(", java),
        "command_line": calls(r"^  ([a-z-]+)  ", usage) - {"export", "audit"},
    }
    for reader, names in offered.items():
        in_the_table = {name for row in TABLE.values() for name in row.calls.get(reader, [])}
        assert names == in_the_table | set(UNPROVEN[reader].split()), reader


def test_the_liars_forge_every_proof_of_the_api(world):
    document = world.get("/openapi.json")
    schemas = {name: json.dumps(it) for name, it in document["components"]["schemas"].items()}

    def holds_a_certificate(text: str) -> bool:
        names = set(re.findall(r"#/components/schemas/(\w+)", text))
        return "StateCertificate" in names or any(holds_a_certificate(schemas[n]) for n in names)

    proven = {path for path, it in document["paths"].items() if holds_a_certificate(json.dumps(it))}
    # Groups have no schema. The lab's liar forges them, in test_sdk_liar.py.
    # No reader here uses the stream, which has the same blocks as the pages.
    assert {re.sub(r"{\w+}", "{id}", path) for path in proven} == {*ANSWERS, "/v1/blocks/stream"}


def checkpoint_of(proof: dict) -> Checkpoint:
    fields = [*proof["links"], proof["certificate"]["checkpoint"]][0]
    return Checkpoint(
        **{name: bytes.fromhex(it) if isinstance(it, str) else it for name, it in fields.items()}
    )


def as_json(value: object) -> dict:
    def convert(pairs: list[tuple[str, object]]) -> dict:
        fields = {name: it.hex() if isinstance(it, bytes) else it for name, it in pairs}
        if "checkpoint" in fields:
            quorum = {"signers": list(dict(pairs)["signers"]), "signature": fields["signature"]}
            return {"checkpoint": fields["checkpoint"], "quorum": quorum}
        return fields

    return asdict(value, dict_factory=convert)


def envelope_json(envelope: t.Envelope) -> dict:
    """Of one that holds an instruction alone."""
    content, [entry] = as_json(envelope.content), envelope.content.entries
    content["signers"] = [key.hex() for key in envelope.content.signers]
    content["nonce"] = str(content["nonce"])
    terms = as_json(entry.transaction)
    transaction = {"instruct": terms | {name: str(terms[name]) for name in ("quantity", "cash")}}
    content["entries"] = [{"reference": "", "linked": False, "transaction": transaction}]
    return {"content": content, "signatures": [it.hex() for it in envelope.signatures]}
