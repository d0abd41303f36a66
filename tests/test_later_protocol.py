"""Every reader meets a network that has gone on to a protocol version which it lacks.

The chain is made with a development network's keys. Its first block raises the version, the second
has a payment, and the third has a transaction, an outcome or an end of an unknown kind.
"""

import contextlib
import json
import re
import time
import urllib.request
from dataclasses import replace

import pytest

import readers
import tallyrun as t
from devnet import PATIENCE, Devnet
from false_api import false_api
from readers import ACCOUNT, MEMBER, Question
from retired_quorum import certify
from tallyrun._codec import U64, decode_as, encode
from tallyrun._hashing import Path, digest, tree_root
from tallyrun._limits import NEWEST_PROTOCOL
from tallyrun.envelope import id_of
from tallyrun.epochs import EpochRecord
from tallyrun.proofs import CheckpointProof, EnvelopeResult

UPGRADE = "protocol version 99, and this software reads only up to .*; upgrade it"
UNKNOWN_KIND = b"\x7f"
SDKS = ["rust", "python", "java"]


class Chain:
    def __init__(self, network: Devnet) -> None:
        self.network, self.genesis = network, network.genesis
        [first] = decode_as(tuple[t.CertifiedBlock, ...], self._get("/v1/blocks?height=1&limit=1"))
        self.account = t.CertifiedAccount.parse(self._get(f"/v1/accounts/{ACCOUNT}"))
        record = replace(EpochRecord.first(self.genesis), epoch=1, protocol=99)
        last = replace(first.proof.checkpoint, ending=True, next_epoch=record.id)
        self.change = t.EpochChange(certify(self.genesis, last, range(3)), record)
        self.first = replace(first, proof=CheckpointProof((), self.change.certificate))

        expiry = time.time_ns() // 1_000_000 + 600_000
        self.sale = t.Instruction(0, t.Side.DELIVER, ACCOUNT, 1, 101, 1, 0, "T", expiry)
        self.payment, self.instruction = (
            t.Envelope.sign(self.genesis.network, expiry, 1, [t.Entry("", False, it)], [MEMBER])
            for it in (t.Transfer(ACCOUNT, 200, t.CASH, 1), self.sale)
        )
        self.second = self._block(last, bytes(self.payment), settled(self.payment.id))

    def third(self, unknown: str) -> t.CertifiedBlock:
        envelope, before = bytes(self.instruction), self.second.proof.checkpoint
        if unknown == "outcome":
            return self._block(before, envelope, unknown_outcome(self.instruction.id))
        transaction = encode(self.sale, t.Transaction)
        envelope = envelope.replace(transaction, UNKNOWN_KIND + transaction[1:])
        return self._block(before, envelope, settled(id_of(envelope)))

    def answer(self, unknown: str, path: str, body: bytes) -> tuple[int, bytes]:
        if "/epochs" in path:
            return 200, encode((self.change,) if "after=0" in path else (), readers.Changes)
        if "/blocks" in path:
            height = int(re.search(r"height=(\d+)", path)[1])
            blocks = (self.first, self.second, self.third(unknown))[height - 1 :]
            return 200, encode(blocks, tuple[t.CertifiedBlock, ...])
        if "/accounts" in path:
            state_root = self.account.proof.checkpoint.state_root
            place = replace(self.second.proof.checkpoint, state_root=state_root)
            return 200, bytes(replace(self.account, proof=self._proof(place)))
        if "/envelopes" in path:
            id_ = id_of(body) if body else bytes.fromhex(re.search(r"\w{64}", path)[0])
            result = settled(id_) if id_ == self.payment.id else unknown_outcome(id_)
            proof = self._block(self.change.certificate.checkpoint, b"", result).proof
            return 200, b"\3" + result + encode(Path(0, ())) + encode(proof)
        if "/endings" in path or "/notices" in path:
            ending = encode(self.sale) + encode("", str) + UNKNOWN_KIND
            notice = encode(0, U64) * 2 + b"\1" + ending
            place = replace(self.second.proof.checkpoint, results_root=digest("notice", notice))
            return 200, b"\1" + notice + encode(Path(0, ())) + encode(self._proof(place))
        return 403, b'{"code": "forbidden", "message": "", "retry_after_ms": null}'

    def question(self, url: str, read: str, **details: object) -> Question:
        question = Question(
            read=read,
            genesis=str(self.network.folder / "genesis.json"),
            urls=[f"{url}/{validator}" for validator in range(4)],
            memory=readers.save(()),
            has_pass=False,
            within_ms=PATIENCE * 1000,
            envelope=bytes(self.instruction).hex(),
            height=3,
            notice=0,
            checkpoint=bytes(32).hex(),
        )
        return replace(question, **details)

    def serving(self, unknown: str = "outcome"):
        return false_api(lambda path, body: self.answer(unknown, path, body))

    def _block(self, before, envelope: bytes, result: bytes) -> t.CertifiedBlock:
        block = t.CertifiedBlock((result,), (), (envelope,), None)
        checkpoint = replace(
            before,
            height=before.height + 1,
            time=time.time_ns() // 1_000_000,
            results_root=tree_root(block.leaves),
            previous=before.id,
            epoch=1,
            opened_by=self.change.certificate.checkpoint.id,
            ending=False,
            next_epoch=None,
        )
        return replace(block, proof=self._proof(checkpoint))

    def _proof(self, checkpoint) -> CheckpointProof:
        checkpoint = replace(checkpoint, time=time.time_ns() // 1_000_000)
        return CheckpointProof((), certify(self.genesis, checkpoint, range(3)))

    def _get(self, path: str) -> bytes:
        binary = {"Accept": "application/octet-stream"}
        request = urllib.request.Request(self.network.urls[0] + path, headers=binary)
        with urllib.request.urlopen(request) as answer:
            return answer.read()


def settled(envelope: bytes) -> bytes:
    return encode(EnvelopeResult(envelope, 0, (t.Outcome.SETTLED,), (), ()))


def unknown_outcome(envelope: bytes) -> bytes:
    return envelope + b"\0\1" + UNKNOWN_KIND + b"\0\0"


@pytest.fixture(scope="module")
def chain(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("network"), "--accounts", "300") as network:
        seed = digest("development-party", b"\0")
        key = f'purpose = "party"\ndevelopment = true\nseed = "{seed.hex()}"\n'
        (network.folder / "member.key").write_text(key)
        return Chain(network)


@pytest.fixture(scope="module")
def java():
    with contextlib.closing(readers.Java()) as java:
        yield java


@pytest.fixture
def ask(request, reader):
    return request.getfixturevalue("java") if reader == "java" else getattr(readers, reader)


def test_python_knows_the_version_with_which_a_new_network_begins(chain):
    assert chain.genesis.protocol == NEWEST_PROTOCOL


@pytest.mark.parametrize("reader", [*SDKS, "command_line"])
@pytest.mark.parametrize("read", ["submit", "result", "ending"])
def test_an_unknown_outcome_or_end_says_upgrade(chain, read, ask):
    with chain.serving() as url:
        began, reading = time.monotonic(), ask(chain.question(url, read))
    assert reading.answer is None and re.search(UPGRADE, reading.error), reading
    assert time.monotonic() - began < PATIENCE


@pytest.mark.parametrize("reader", SDKS)
@pytest.mark.parametrize("unknown", ["transaction", "outcome"])
def test_a_follower_goes_as_far_as_it_can_and_then_says_upgrade(chain, unknown, ask):
    with chain.serving(unknown) as url:
        assert ask(chain.question(url, "blocks", height=2)).answer[0] == 2
        for read in "blocks", "notices":
            error = ask(chain.question(url, read)).error
            assert re.search(UPGRADE, error) and "in time" not in error, error


@pytest.mark.parametrize("reader", [*SDKS, "command_line"])
@pytest.mark.parametrize("read", ["result", "account"])
def test_what_can_be_decoded_goes_on_working_beside_a_liar(chain, read, ask):
    with chain.serving() as url, false_api(lambda *_: (200, UNKNOWN_KIND)) as liar:
        question = chain.question(url, read, envelope=bytes(chain.payment).hex())
        assert ask(replace(question, urls=[liar, *question.urls[1:]])).answer[0] == 2


def test_python_raises_an_error_of_its_own_and_goes_on(chain):
    with chain.serving() as url:
        client = t.Client(chain.genesis, chain.question(url, "blocks").urls)
        with t.BlockingClient(client) as blocking:
            with pytest.raises(t.LaterProtocolError):
                blocking.proof_of(3)
            assert blocking.submit(chain.instruction).refusal is None
            assert isinstance(blocking.submit(chain.payment), t.Certified)


def test_a_payment_whose_outcome_is_unknown_here_is_not_reported_as_failed(chain):
    with chain.serving() as url, readers.shell(chain.question(url, "submit")) as user:
        terms = f"transfer 1 USD --from {ACCOUNT} --to 200 --key {user.key}"
        done = user.run(*terms.split(), *user.options)
    assert done.returncode == 6 and re.search(UPGRADE, done.stdout), done


def test_verify_does_not_call_a_receipt_false_that_it_cannot_read(chain):
    with chain.serving() as url:
        question = chain.question(url, "result", envelope=bytes(chain.payment).hex())
        with readers.shell(question) as user:
            receipt = json.loads(user.run("result", chain.payment.id.hex(), *user.options).stdout)
            receipt["certified"]["result"]["outcomes"] = ["netted"]
            (file := user.folder / "receipt.json").write_text(json.dumps(receipt))
            done = user.run("verify", file, *user.options)
    assert done.returncode == 1 and re.search(UPGRADE, done.stderr), done


@pytest.mark.parametrize("unknown", ["transaction", "outcome"])
def test_the_export_writes_all_before_an_unknown_kind_and_then_stops(chain, unknown):
    with contextlib.closing(readers.Postgres()) as postgres, chain.serving(unknown) as url:
        database = postgres.create()
        with readers.shell(chain.question(url, "blocks")) as user:
            done = user.run("export", "--postgres", database, "--until", 3, *user.options)
        assert done.returncode == 1 and re.search(UPGRADE, done.stderr), done
        assert "false" not in done.stderr and "waiting" not in done.stderr, done
        assert readers.ask(database, "SELECT height FROM progress") == "2"
