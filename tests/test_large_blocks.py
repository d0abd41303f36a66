"""Those who follow the chain keep up, and within their memory, whatever a block or a liar holds."""

import contextlib
import functools
import itertools
import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import pytest

import readers
import tallyrun as t
from devnet import PATIENCE, TALLYRUN, Devnet
from false_api import Unfinished, false_api, in_the_first_epoch
from known_issue import KnownIssue
from retired_quorum import certify
from tallyrun._codec import U64, decode_as, encode
from tallyrun._hashing import tree_root
from tallyrun._limits import MAX_NOTICE_ITEMS, MAX_TRANSACTIONS
from tallyrun.envelope import id_of
from tallyrun.proofs import CheckpointProof, EnvelopeResult

PER_ENVELOPE = 8_000
# What a JVM chooses in a container of that memory and two cores.
SMALL_JVM = ["-Xmx128m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2"]
# The heap that it chooses on a machine of 128 GiB. This collector grows alike in every run.
LARGE_JVM = ["-XX:MaxRAM=128g", "-XX:+UseSerialGC"]
PROGRAMS = Path(readers.__file__).parent


@dataclass(frozen=True)
class Limits:
    """What one block can hold in a network, and the memory that its followers are promised."""

    transactions: int
    endings: int
    notice_items: int
    block_bytes: int
    bytes_without_events: int
    memory_mib: int

    @property
    def page_bytes(self) -> int:
        return (4 << 20) + self.block_bytes + (128 << 10)


USUAL = Limits(524_288, 278_528, 294_912, 65_568_768, 54_198_272, 512)
LARGE = Limits(MAX_TRANSACTIONS, 540_672, MAX_NOTICE_ITEMS, 122_847_232, 105_208_410, 1_024)


@pytest.fixture
def lone(tmp_path):
    with Devnet(tmp_path, "--validators", "1", "--accounts", "100") as network:
        yield network


def submit_unfreezes(network: Devnet, envelopes: int, each: int) -> int:
    """Returns the height of the first. Unfreezing an account that is not frozen settles."""
    member = [t.SecretKey.development(17)]
    with t.BlockingClient(t.Client.open(network.folder)) as client:
        verdicts = [
            client.submit(client.sign([t.Unfreeze(17)] * each, member)) for _ in range(envelopes)
        ]
    assert all(set(verdict.outcomes) == {t.Outcome.SETTLED} for verdict in verdicts)
    return verdicts[0].height


def test_an_export_writes_a_row_once_however_often_a_block_changes_it(lone, full_size):
    submit_unfreezes(lone, 1, PER_ENVELOPE if full_size else 2_000)
    # PostgreSQL numbers the commands of a transaction, and keeps that number with each row.
    script = f"""{TALLYRUN} export --once --network {lone.folder} \\
        --postgres "postgresql://$PGUSER:$PGPASSWORD@$PGHOST:$PGPORT/$PGDATABASE"
        psql -XAtc "SELECT 'commands ' || cmin FROM accounts WHERE id = 17"
    """
    output = subprocess.check_output(["pg_virtualenv", "-t", "bash", "-euc", script], text=True)
    assert int(output.partition("commands ")[2].split()[0]) < 10


@pytest.mark.anyio
async def test_a_follower_decodes_only_the_envelope_that_it_has_reached(
    lone, full_size, monkeypatch
):
    height = submit_unfreezes(lone, 20 if full_size else 3, PER_ENVELOPE if full_size else 2_000)
    decoded, make = [], t.Content.__init__
    monkeypatch.setattr(t.Content, "__init__", lambda *it: decoded.append(make(*it)))
    async with t.Client.open(lone.folder) as client:
        first = await anext(client.follow(height))
    assert (first.height, first.entry.transaction, len(decoded)) == (height, t.Unfreeze(17), 1)


class LargestBlocks:
    """A made-up chain, since no network can be steered to the very limit of the rules.

    By turns, a block has the most transactions, the most endings, or the most bytes, in events.
    Each is a little more than the rules allow, as its envelopes' own work is not counted.
    """

    def __init__(self, network: Devnet, length: int, limits: Limits) -> None:
        self.limits = limits
        self._network_id = network.genesis.network
        self.pages: dict[int, bytes] = {}
        self.transactions = self.endings = 0
        binary = {"Accept": "application/octet-stream"}
        request = urllib.request.Request(f"{network.urls[0]}/v1/blocks?limit=1", headers=binary)
        with urllib.request.urlopen(request) as answer:
            [first] = decode_as(tuple[t.CertifiedBlock, ...], answer.read())
        checkpoint = first.proof.checkpoint
        for height in range(1, length + 1):
            block = [self._of_events, self._of_payments, self._of_instructions][height % 3](height)
            checkpoint = replace(checkpoint, height=height, results_root=tree_root(block.leaves))
            proof = CheckpointProof((), certify(network.genesis, checkpoint, range(1)))
            self.pages[height] = b"\1" + encode(replace(block, proof=proof))
            checkpoint = replace(checkpoint, previous=checkpoint.id)
        most_bytes = limits.block_bytes if length > 2 else limits.bytes_without_events
        assert max(map(len, self.pages.values())) > 0.95 * most_bytes

    def envelope(self, entries: list[bytes]) -> bytes:
        """With a signature of zeros, which no follower looks at."""
        head = self._network_id + b"\0" + encode(time.time_ns(), U64) + b"\1" + bytes(32)
        return head + encode(len(entries), U64) + b"".join(entries) + b"\1" + bytes(64)

    def _of_payments(self, _: int) -> t.CertifiedBlock:
        payments = [entry(t.Transfer(2**31, 2**31 + 1, t.CASH, 1))] * self.limits.transactions
        return self._block(payments, t.Outcome.UNKNOWN_ACCOUNT, ())

    def _of_instructions(self, height: int) -> t.CertifiedBlock:
        """Each is pending, and comes with two endings of the longest texts and amounts."""
        most, placeholder = 2**64 - 1, "#" * 16
        trade = placeholder.ljust(44, "-")
        short = entry(t.Instruction(0, t.Side.DELIVER, 0, 1, 1, 1, 1, trade, 2**42))
        terms = (2**31, 2**31 + 1, 2**18, most, most, placeholder.ljust(52, "-"), most)
        ended = t.Instruction(2**31, t.Side.DELIVER, *terms)
        long = encode(t.Ending(ended, "r" * 35, t.Cancelled(2**17)))
        ids = (b"%08d%08d" % (height, nth) for nth in itertools.count())
        pending = [
            short.replace(b"#" * 16, next(ids)) for _ in range(self.limits.transactions // 4)
        ]
        # A notice for each ending takes the most room.
        notices = tuple(
            encode(2**31, U64)
            + encode(most - nth, U64)
            + b"\1"
            + long.replace(b"#" * 16, next(ids))
            for nth in range(self.limits.endings)
        )
        self.endings += self.limits.endings
        return self._block(pending, t.Outcome.PENDING, notices)

    def _of_events(self, height: int) -> t.CertifiedBlock:
        """Dated instructions end in the longest way, and the most obligations fall due."""
        most, party, asset, turns = 2**64 - 1, 2**31, 2**18, 2 * 8_192
        trade = ("#" * 16).ljust(38, "-") + "@" + "9" * 13
        side = t.Instruction(
            party, t.Side.DELIVER, party, party + 1, asset, most, most, trade, most
        )
        ended = t.InstructionEnded(t.CancelledUnmatched(), side.dated(most, currency=asset + 1))
        sides = (t.Obligor(party + nth, party, t.Mark.NONE) for nth in range(2))
        terms = (asset, asset + 1, most, -(2**100), -(2**100), 2**60, False, trade, 2**42)
        due = t.ObligationChanged(t.Change.DUE, t.Obligation(b"#" * 32, *sides, *terms))
        events = [encode(t.Event(2**17, (), "r" * 35, what)) for what in (ended, due)]
        notices = tuple(
            encode(party, U64)
            + encode(most - nth, U64)
            + b"\0\1"
            + events[nth < turns].replace(b"#" * 16, b"%08d%08d" % (height, nth))
            for nth in range(self.limits.notice_items)
        )
        refused = entry(t.Instruction(0, t.Side.DELIVER, 0, 1, 1, 1, 1, "-" * 44, 2**42))
        return self._block(
            [refused] * (self.limits.transactions // 4), t.Outcome.UNAUTHORIZED, notices
        )

    def _block(self, entries: list[bytes], outcome: t.Outcome, notices: tuple) -> t.CertifiedBlock:
        work = len(entries[0]) + (16 if notices else 0)
        results, envelopes, each = [], [], 240_000 // work
        for first in range(0, len(entries), each):
            some = entries[first : first + each]
            envelopes.append(self.envelope(some))
            result = EnvelopeResult(id_of(envelopes[-1]), first, (outcome,) * len(some), (), ())
            results.append(encode(result))
        self.transactions += len(entries)
        return t.CertifiedBlock(tuple(results), notices, tuple(envelopes), None)


def entry(transaction: t.Transaction) -> bytes:
    return encode(t.Entry("", False, transaction))


def false_pages(chain: LargestBlocks) -> dict[str, bytes]:
    """Each is as long as a page may be, of what takes the most memory for its bytes."""
    [true] = decode_as(tuple[t.CertifiedBlock, ...], chain.pages[1])
    room, junk = chain.limits.page_bytes - (1 << 20), chain.envelope([entry(t.Freeze(0))] * 65_000)
    count = room // len(junk)
    claims = (encode(EnvelopeResult(id_of(junk), 0, (), (), ())),) * count
    numbers = bytes(34) + encode(700_000, U64) + bytes(700_001)
    blocks = {
        "tiny-transactions": t.CertifiedBlock(claims, (), (junk,) * count, true.proof),
        "empty-notices": t.CertifiedBlock((), (bytes(4),) * MAX_NOTICE_ITEMS, (), true.proof),
        "created-ids": t.CertifiedBlock((numbers,) * (room // len(numbers)), (), (), true.proof),
    }
    stalls = {f"stall-{nth}": Unfinished(room) for nth in range(4)}
    # A network with the usual blocks must hang up on these.
    stalls |= {f"long-{nth}": Unfinished(LARGE.page_bytes - (1 << 20)) for nth in range(3)}
    return stalls | {name: b"\1" + encode(block) for name, block in blocks.items()}


@pytest.fixture(scope="module", params=[USUAL, LARGE], ids=["usual", "large"])
def largest(request, tmp_path_factory):
    limits, full_size = request.param, request.config.getoption("--full-size")
    options = ["--validators", "1", "--accounts", "100"]
    if limits is LARGE:
        if not full_size:
            pytest.skip("large blocks take minutes, so they need --full-size")
        options.append("--large-blocks")
    with Devnet(tmp_path_factory.mktemp("largest"), *options) as network:
        chain = LargestBlocks(network, 6 if full_size else 2, limits)
    return network.folder, chain, false_pages(chain)


@pytest.fixture
def beside_liars(largest, tmp_path) -> Iterator[Path]:
    """A network's file. Its one honest validator holds back the last block until all have lied."""
    folder, chain, lies = largest
    have_lied = set()

    def answer(path: str, _: bytes) -> tuple[int, bytes]:
        name, height = re.match(r"/(.*)/v1/blocks\?height=(\d+)", path).groups()
        if name in lies:
            have_lied.add(name)
            return 200, lies[name]
        is_held_back = int(height) == len(chain.pages) and len(have_lied) < len(lies)
        return 200, b"\0" if is_held_back else chain.pages.get(int(height), b"\0")

    with false_api(in_the_first_epoch(answer)) as url:
        listing = json.loads((folder / "network.json").read_text())
        [real] = listing["validators"]
        listing["validators"] = [real | {"api": f"{url}/{name}"} for name in [*lies, "honest"]]
        listing["genesis"] = str(folder / "genesis.json")
        (tmp_path / "network.json").write_text(json.dumps(listing))
        yield tmp_path


@contextlib.contextmanager
def within_its_memory(
    limits: Limits, *command: object, otherwise: type[Exception] = AssertionError, **options: object
) -> Iterator[subprocess.Popen]:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([str(word) for word in command], **pipes, **options) as process:
        try:
            yield process
            status = Path(f"/proc/{process.pid}/status").read_text()
        finally:
            process.kill()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) >> 10
    print(f"it took {peak_mib} MiB")
    if peak_mib >= limits.memory_mib:
        raise otherwise(f"it took {peak_mib} MiB")


def test_the_export_passes_the_largest_blocks_beside_liars(largest, beside_liars):
    chain, environment = largest[1], {**os.environ, "XDG_STATE_HOME": str(beside_liars)}
    with contextlib.closing(readers.Postgres()) as postgres:
        ask = functools.partial(readers.ask, database := postgres.create())
        export = [TALLYRUN, "export", "--postgres", database, "--network", beside_liars]
        subprocess.run([*export, "--until", "0"], env=environment, check=True)
        with within_its_memory(chain.limits, *export, env=environment) as exporter:
            deadline = time.monotonic() + len(chain.pages) * 2 * PATIENCE
            while int(ask("SELECT height FROM progress")) < len(chain.pages):
                assert exporter.poll() is None and time.monotonic() < deadline
                time.sleep(0.2)
        assert int(ask("SELECT count(*) FROM transactions")) == chain.transactions
        assert int(ask("SELECT count(*) FROM lapsed_instructions")) == chain.endings


def java_follower(folder: Path, jvm: list[str]) -> list[str]:
    """Compiles it beforehand, since the compiler's memory is not the follower's."""
    subprocess.run(
        ["javac", "-cp", readers.JARS, "-d", folder, PROGRAMS / "Follow.java"], check=True
    )
    return ["java", "-cp", f"{readers.JARS}:{folder}", *jvm, "Follow"]


@pytest.mark.parametrize("sdk", ["java", "python"])
def test_a_follower_passes_the_largest_blocks_beside_liars(largest, beside_liars, sdk):
    chain, command = largest[1], [sys.executable, PROGRAMS / "follow.py"]
    if sdk == "java":
        command = java_follower(beside_liars, SMALL_JVM)
    with within_its_memory(chain.limits, *command, beside_liars, len(chain.pages)) as follower:
        assert follower.stdout.readline().split() == [str(chain.transactions), str(chain.endings)]


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="K18")
def test_a_java_follower_keeps_within_its_memory_without_a_limit_on_the_heap(largest, beside_liars):
    chain, command = largest[1], java_follower(beside_liars, LARGE_JVM)
    if chain.limits is LARGE:
        pytest.skip("the usual blocks show it")
    with within_its_memory(
        chain.limits, *command, beside_liars, len(chain.pages), otherwise=KnownIssue
    ) as follower:
        assert follower.stdout.readline().split() == [str(chain.transactions), str(chain.endings)]
