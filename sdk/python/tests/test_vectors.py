"""The SDK against the vectors that the Rust implementation pins."""

import contextlib
import json
from collections.abc import Callable, Iterator
from dataclasses import asdict, replace
from pathlib import Path

import pytest

import tallyrun as t
from tallyrun._codec import U32, U64, decode, decode_as, encode
from tallyrun.accounts import _record
from tallyrun.proofs import Fate, NotFound, Pending, Receipt

VECTORS = json.loads((Path(__file__).parents[3] / "crates/protocol/tests/vectors.json").read_text())
GENESIS = t.Genesis.from_json(VECTORS["genesis"])
VERIFIER = t.Verifier(GENESIS)
KEYS = [t.SecretKey.development(0), t.SecretKey.development(100)]
IDS = [bytes.fromhex(envelope["id"]) for envelope in VECTORS["envelopes"]]
EXPIRY = VECTORS["envelopes"][0]["json"]["content"]["expiry"]
FATES = VECTORS["fates"]
CLEARING = VECTORS["clearing"]
GUARDS = VECTORS["guards"]
COVER = VECTORS["cover"]


def fate(text: str):
    return decode_as(Fate, bytes.fromhex(text))


def variant(fields: dict):
    """A transaction or a decision, from its JSON."""
    [(kind, values)] = fields.items()
    if kind == "change_governors":
        add, remove = map(proven_key, values["add"]), map(bytes.fromhex, values["remove"])
        return t.ChangeGovernors(tuple(add), tuple(remove), values["threshold"])
    if kind == "instruct_dated":
        side = variant({"instruct": values["instruction"]})
        return t.DatedInstruction(side, t.Dated(**values["dated"]))
    marks = {"none": t.Unmarked(), "stopped": t.Stopped()}
    readers = {
        "legs": lambda legs: tuple(variant({"leg": leg}) for leg in legs),
        "obligation": bytes.fromhex,
        "after": bytes.fromhex,
        "note": bytes.fromhex,
        "part": int,
        "credit": lambda credit: credit and int(credit),
        "quotes": lambda quotes: tuple(variant({"quote": quote}) for quote in quotes),
        **dict.fromkeys(["bid", "ask", "pledge_limit"], int),
        "mark": lambda mark: marks[mark] if isinstance(mark, str) else variant(mark),
        "key": proven_key,
        "role": t.Role,
        "quantity": int,
        "cash": int,
        "side": t.Side,
        "limits": lambda limits: t.MandateLimits(**{k: v and int(v) for k, v in limits.items()}),
        "decision": variant,
        "change": variant,
        "add": tuple,
        "remove": tuple,
        "parameters": lambda parameters: t.Parameters(**parameters),
        "credentials": credentials,
        "quotas": lambda quotas: t.Quotas(**quotas),
    }
    arguments = {
        "from_" if name == "from" else name: readers.get(name, lambda same: same)(value)
        for name, value in values.items()
    }
    names = {"instruct": "instruction", "cancel": "cancellation"}
    name = (names | {"line": "set_line", "prices": "post_prices"}).get(kind, kind)
    return getattr(t, name.title().replace("_", ""))(**arguments)


def proven_key(fields: dict) -> t.ProvenKey:
    return t.ProvenKey(**{name: bytes.fromhex(value) for name, value in fields.items()})


def credentials(fields: dict) -> t.Credentials:
    keys = [*fields["identity"].values(), fields["voting_key"], fields["possession"]]
    return t.Credentials(*map(bytes.fromhex, keys), fields["address"])


def entry(fields: dict) -> t.Entry:
    return t.Entry(
        fields["reference"],
        fields["linked"],
        variant(fields["transaction"]),
        fields.get("to_reference"),
    )


def corruptions(text: str) -> Iterator[bytes]:
    data = bytes.fromhex(text)
    for at in range(len(data)):
        yield data[:at]
        yield data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :]


def survivors(text: str, check: Callable[[bytes], object]) -> list:
    accepted = []
    for corrupted in corruptions(text):
        with contextlib.suppress(t.ForgeryError, t.MalformedError):
            accepted.append(check(corrupted))
    return accepted


def test_the_genesis_gives_the_network_id():
    assert GENESIS.network.hex() == VECTORS["network"]
    later = t.Genesis.from_json(VECTORS["genesis"] | {"protocol": 2})
    assert later.network.hex() == VECTORS["network_with_protocol_2"]


@pytest.mark.parametrize(
    "vector", [*VECTORS["envelopes"], CLEARING["envelope"], GUARDS["envelope"], COVER["envelope"]]
)
def test_signing_gives_the_same_bytes(vector):
    content = vector["json"]["content"]
    entries = [entry(fields) for fields in content["entries"]]
    known = [*KEYS, t.SecretKey.development(9)]
    keys = [key for key in known if key.public.hex() in content["signers"]]
    envelope = t.Envelope.sign(GENESIS.network, EXPIRY, int(content["nonce"]), entries, keys)
    assert (envelope.id.hex(), bytes(envelope).hex()) == (vector["id"], vector["bytes"])
    assert t.Envelope.parse(bytes(envelope)) == envelope


def test_proofs_of_possession_are_the_same():
    sent = [entry(it).transaction for it in VECTORS["envelopes"][1]["json"]["content"]["entries"]]
    uses = [t.ForAdmission(t.Role.ISSUER), t.ForSigning(0), t.ForRecovery(0)]
    first, next_, recovery = (t.SecretKey.development(1).prove(GENESIS.network, it) for it in uses)
    assert t.Propose(t.AdmitParty("newcomer", t.Role.ISSUER, first)) in sent
    assert t.RotateKey(0, next_) in sent and t.SetRecoveryKey(0, recovery) in sent
    governor = t.SecretKey.development(1).prove(GENESIS.network, t.ForGoverning())
    assert t.Approve(3, t.ChangeGovernors((governor,), GENESIS.governors.keys, 1)) in sent


def test_a_pass_is_the_same():
    url = "https://one.example:8640/"
    assert KEYS[0].sign_pass(GENESIS.network, EXPIRY, url) == VECTORS["pass"]


def test_fates_decode_and_verify():
    unproven = [fate(FATES[name]) for name in ("unknown", "pending", "committed")]
    assert unproven == [NotFound(), Pending(), Receipt(300, 1)]
    VERIFIER.expiry(fate(FATES["expired"]), IDS[0], EXPIRY)
    for text, envelope, expected in zip(FATES["certified"], IDS, VECTORS["results"], strict=True):
        certified = fate(text)
        VERIFIER.result(certified, envelope)
        assert (certified.height, list(certified.outcomes)) == (300, expected["outcomes"])
        assert t.Certified.parse(bytes(certified)) == certified


@pytest.mark.parametrize("vector", VECTORS["accounts"], ids=lambda vector: vector["id"])
def test_accounts_verify_for_their_own_id_and_height_only(vector):
    read = t.CertifiedAccount.parse(bytes.fromhex(vector["bytes"]))
    VERIFIER.account(read, vector["id"], 300)
    written = json.loads(json.dumps(read.account and asdict(read.account)))
    for holding in written["holdings"] + written["held"] if written else []:
        holding["amount"] = str(holding["amount"])
    assert written == (vector["account"] and {"needs_consent": False} | vector["account"])
    for account, min_height in [(vector["id"] + 1, 0), (vector["id"], 301)]:
        with pytest.raises(t.ForgeryError):
            VERIFIER.account(read, account, min_height)


def test_a_block_must_hold_every_envelope_from_the_index_on():
    block = decode(t.CertifiedBlock, bytes.fromhex(VECTORS["block"]))
    VERIFIER.blocks([block], 300)
    tail = replace(block, envelope_bytes=block.envelope_bytes[1:])
    VERIFIER.blocks([tail], 300, 3)
    assert [executed.index for executed in tail.transactions(3)] == list(
        range(3, list(t.Outcome).index(t.Outcome.MATCHED) + 4)
    )
    shuffled = replace(block, envelope_bytes=block.envelope_bytes[::-1])
    for page, height in [([tail], 300), ([shuffled], 300), ([block], 299), ([block, block], 300)]:
        with pytest.raises(t.ForgeryError):
            VERIFIER.blocks(page, height)


def test_notices_verify_for_their_own_instructions_and_numbers_only():
    instruction = variant({"instruct": VECTORS["instruction"]["json"]})
    assert instruction.id.hex() == VECTORS["instruction"]["id"]
    first, second = (
        t.CertifiedNotice.parse(bytes.fromhex(it["bytes"])) for it in VECTORS["notices"]
    )
    VERIFIER.ending(first, instruction.id)
    VERIFIER.notices([first, second], 0, 41)
    assert first.end_of(instruction) == t.Settled(300, 201)
    with pytest.raises(t.ForgeryError):
        VERIFIER.ending(second, instruction.id)
    for page, member, number in [([second], 0, 41), ([first], 1, 41), ([first, first], 0, 41)]:
        with pytest.raises(t.ForgeryError):
            VERIFIER.notices(page, member, number)


def test_events_verify_and_name_their_obligations_as_the_ledger_does():
    side = variant({"instruct_dated": CLEARING["instruction"]["json"]})
    assert side.id.hex() == CLEARING["instruction"]["id"]
    sent = [entry(it).transaction for it in CLEARING["envelope"]["json"]["content"]["entries"]]
    assert next(it.net.hex() for it in sent if isinstance(it, t.Book)) == CLEARING["net"]
    own = t.InstructionEnded(t.Matched(0, netted=False), side).obligation
    assert own.hex() == CLEARING["obligation"]
    assert t.Obligation.id_of_end(own, 0).hex() == CLEARING["end_for_member_0"]

    def end(data):
        VERIFIER.ending(t.CertifiedNotice.parse(data), t.Obligation.id_of_end(own, 0))

    data = bytes.fromhex(CLEARING["notice"]["bytes"])
    certified = t.CertifiedNotice.parse(data)
    end(data)
    VERIFIER.ending(certified, side.id)
    assert bytes(certified) == data
    assert [posting.amount for it in certified.notice.events for posting in it.postings] == [
        int(posting["amount"])
        for it in CLEARING["notice"]["notice"]["events"]
        for posting in it["postings"]
    ]
    assert not survivors(data.hex(), end)
    with pytest.raises(t.ForgeryError):
        VERIFIER.ending(certified, t.Obligation.id_of_end(own, 1))
    block = decode(t.CertifiedBlock, bytes.fromhex(CLEARING["block"]))
    VERIFIER.blocks([block], certified.height)
    assert certified.notice in block.notices
    assert list(block.results[0].outcomes) == CLEARING["result"]["outcomes"]


def test_no_corruption_of_a_proof_is_believed():
    def result(data):
        VERIFIER.result(t.Certified.parse(data), IDS[1])

    def account(data):
        VERIFIER.account(t.CertifiedAccount.parse(data), 5)

    def expiry(data):
        VERIFIER.expiry(decode(t.ExpiryStatement, data), IDS[0], EXPIRY)

    def notice(data):
        VERIFIER.notices([t.CertifiedNotice.parse(data)], 0, 41)

    def holds(data):
        VERIFIER.account(t.CertifiedAccount.parse(data), 6)

    assert not survivors(VECTORS["notices"][0]["bytes"], notice)
    assert not survivors(VECTORS["accounts"][6]["bytes"], holds)
    assert not survivors(FATES["certified"][1][2:], result)
    assert not survivors(VECTORS["accounts"][5]["bytes"], account)
    assert not survivors(FATES["expired"][2:], expiry)


@pytest.mark.parametrize("signers", [b"", b"\x03", b"\x0f", b"\x1b", b"\x0b\x00"])
@pytest.mark.parametrize("signature", [None, bytes(96), b"\x40" + bytes(95)])
def test_a_certificate_needs_exactly_its_signers(signers, signature):
    proof = fate(FATES["certified"][0]).proof
    signature = signature or proof.certificate.signature
    forged = replace(proof.certificate, signers=signers, signature=signature)
    with pytest.raises(t.ForgeryError):
        VERIFIER.checkpoint(replace(proof, certificate=forged))


@pytest.mark.parametrize("data", [b"\x85\x00", b"\x05\x00", b"\x80", b"\x80\x80\x80\x80\x10"])
def test_integers_have_one_form_only(data):
    with pytest.raises(t.MalformedError):
        decode_as(U32, data)


@pytest.mark.parametrize("value", [-1, 2**64, 1.5])
def test_an_amount_is_a_whole_number_of_64_bits(value):
    with pytest.raises(t.MalformedError):
        encode(value, U64)


@pytest.mark.parametrize(
    "transaction",
    [
        t.Transfer(1, 1, 0, 5),
        t.Transfer(1, 2, 0, 0),
        t.Trade(1, 2, 0, 5, 5),
        t.Trade(1, 2, 3, 5, 0),
        t.Instruction(1, t.Side.DELIVER, 1, 1, 3, 5, 5, "T", 0),
        t.Instruction(1, t.Side.DELIVER, 1, 2, 3, 5, 5, "T\n", 0),
        t.Instruction(1, t.Side.DELIVER, 1, 2, 3, 5, 5, "T", 0).dated(0),
        t.Instruction(1, t.Side.DELIVER, 1, 2, 0, 5, 5, "T@0000000000000", 0).dated(0),
        t.Book(1, 2, 3, 5, 3, 5, 0),
        t.Settle((t.Leg(bytes(32)), t.Leg(bytes(32), 1))),
    ],
)
def test_nonsense_is_not_signed(transaction):
    with pytest.raises(t.MalformedError):
        t.Envelope.sign(GENESIS.network, EXPIRY, 0, [t.Entry("", False, transaction)], KEYS)


def test_the_outcomes_and_flags_of_protocol_3_have_the_same_bytes():
    for name, number in GUARDS["outcomes"]:
        assert encode(t.Outcome(name)).hex() == number
    side = t.Obligor(100, 0, t.Mark.WAIVED, withheld=True)
    assert encode(side).hex() == GUARDS["obligor"]["bytes"]
    assert decode(t.Obligor, encode(side)) == side
    account = decode(t.Account, bytes.fromhex(GUARDS["account"]["bytes"]))
    assert account.needs_consent and not account.frozen
    assert encode(account).hex() == GUARDS["account"]["bytes"]
    assert _record(account).hex() == GUARDS["account"]["record"]


@pytest.mark.parametrize("vector", GUARDS["reads"])
def test_a_series_or_an_id_is_proven_and_so_is_its_absence(vector):
    is_series = "series" in vector
    key = t.Series.key(0, vector["series"]) if is_series else t.UsedId.key(0, vector["id"])
    assert key.hex() == vector["key"]

    def verified(data: bytes):
        read = t.CertifiedGuard.parse(data)
        VERIFIER.guard(read, key)
        return read.series.turns, read.used_id and read.used_id.created

    expected = {"iso": (12, None), "FEE-1": (0, 25_000_000)}
    found = verified(bytes.fromhex(vector["bytes"]))
    assert found == expected.get(vector.get("series") or vector["id"], (0, None))
    assert survivors(vector["bytes"], verified) == []


def test_the_outcomes_and_the_line_of_cover_have_the_same_bytes():
    for name, number in COVER["outcomes"]:
        assert encode(t.Outcome(name)).hex() == number
    line = decode(t.Line, bytes.fromhex(COVER["line"]["bytes"]))
    assert encode(line).hex() == COVER["line"]["bytes"]
    assert line.margin_call == -int(COVER["line"]["json"]["cover"]) > 1 << 128


@pytest.mark.parametrize("vector", COVER["line_reads"])
def test_a_line_is_proven_and_so_is_its_absence(vector):
    def verified(data: bytes):
        read = t.CertifiedLine.parse(data)
        VERIFIER.line(read, vector["creditor"], vector["debtor"])
        return read.line and str(read.line.cover)

    assert verified(bytes.fromhex(vector["bytes"])) == (vector["line"] and vector["line"]["cover"])
    assert survivors(vector["bytes"], verified) == []


@pytest.mark.parametrize("vector", COVER["price_reads"])
def test_prices_are_proven_and_so_is_an_empty_list(vector):
    def verified(data: bytes):
        read = t.CertifiedPrices.parse(data)
        VERIFIER.prices(read, vector["prices"]["member"])
        return read.prices.quotes

    quotes = tuple(variant({"quote": quote}) for quote in vector["prices"]["quotes"])
    assert verified(bytes.fromhex(vector["bytes"])) == quotes
    assert survivors(vector["bytes"], verified) == []
