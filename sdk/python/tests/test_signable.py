"""No key signs what could settle by half, or what no validator would parse."""

import asyncio

import pytest

import tallyrun as t
from test_vectors import GENESIS, KEYS

URLS = ["http://127.0.0.1:1"]
DATE = 1_803_945_600_000
PAYMENT = t.Transfer(100, 101, t.CASH, 1)
SALE = t.Instruction(0, t.Side.DELIVER, 100, 1, 101, 1, 1, f"T@{DATE}", DATE)
PURCHASE = t.Instruction(1, t.Side.RECEIVE, 101, 0, 101, 1, 1, f"T@{DATE}", DATE)
STOPS = [t.Waive(member, bytes(32), t.Stopped()) for member in (0, 1)]
NEW_KEY = t.RotateKey(0, t.ProvenKey(t.SecretKey.development(7).public, bytes(64)))
TOO_MANY = {"work": [STOPS[0]] * 1_100, "new keys": [NEW_KEY] * 130}


class NotToBeAsked:
    public = KEYS[0].public

    def sign(self, _: bytes) -> bytes:
        raise AssertionError("a signature was asked for")


def linked(*transactions: t.Transaction) -> list[t.Entry]:
    return [t.Entry("", at < len(transactions), it) for at, it in enumerate(transactions, 1)]


@pytest.mark.parametrize("rest", [[PURCHASE], [PURCHASE.dated(0)], STOPS])
def test_a_payment_is_not_linked_to_what_may_stay_pending(rest):
    with pytest.raises(t.MalformedError, match="by half"):
        t.Client(GENESIS, URLS).sign(linked(PAYMENT, *rest), [NotToBeAsked()])


def test_a_repo_is_signed():
    repo = linked(PAYMENT, SALE.dated(0), PURCHASE.dated(0))
    assert list(t.Client(GENESIS, URLS).sign(repo, KEYS).content.entries) == repo


@pytest.mark.parametrize("limit", TOO_MANY)
def test_what_no_validator_would_parse_is_not_signed(limit):
    with pytest.raises(t.MalformedError, match=limit):
        t.Client(GENESIS, URLS).sign(TOO_MANY[limit], [NotToBeAsked()])


def test_such_an_envelope_from_elsewhere_is_refused_as_malformed():
    entries = [t.Entry("", False, it) for it in TOO_MANY["work"]]
    envelope = t.Envelope.sign(GENESIS.network, DATE, 1, entries, KEYS)

    async def run() -> list[t.Verdict]:
        async with t.Client(GENESIS, URLS) as client:
            return [await client.submit(envelope), await client.lookup(envelope)]

    assert [it.refusal and it.refusal.code for it in asyncio.run(run())] == ["malformed"] * 2


@pytest.mark.parametrize("limit", TOO_MANY)
def test_a_batcher_begins_another_envelope_before_any_limit(limit):
    transactions = [PAYMENT, *TOO_MANY[limit]]

    async def run() -> list[t.Batched]:
        async with t.Client(GENESIS, URLS) as client, t.Batcher(client, KEYS, timeout=0) as batcher:
            return await asyncio.gather(*map(batcher.add, transactions))

    batched = asyncio.run(run())
    assert [it.envelope.content.entries[it.position].transaction for it in batched] == transactions
    assert len({it.envelope.id for it in batched}) == 2
    assert not any(it.verdict.refusal for it in batched)


def content_of(entries: list[t.Entry]) -> t.Content:
    return t.Content(GENESIS.network, DATE, 1, tuple(it.public for it in KEYS), tuple(entries))


@pytest.mark.parametrize("rest", [[PURCHASE], STOPS])
def test_a_cosigner_signs_no_half_group(rest):
    with pytest.raises(t.MalformedError, match="by half"):
        content_of(linked(PAYMENT, *rest)).sign(NotToBeAsked())


@pytest.mark.parametrize("rest", [[PURCHASE], STOPS])
def test_signatures_on_the_bare_id_of_a_half_group_are_not_joined(rest):
    content = content_of(linked(PAYMENT, *rest))
    signatures = tuple(key.sign(content.id) for key in KEYS)
    with pytest.raises(t.MalformedError, match="by half"):
        t.Envelope(content, signatures)


def test_cosigners_sign_a_repo():
    content = content_of(linked(PAYMENT, SALE.dated(0), PURCHASE.dated(0)))
    signatures = tuple(t.Content.parse(bytes(content)).sign(key) for key in KEYS)
    expected = t.Envelope.sign(GENESIS.network, DATE, 1, content.entries, KEYS)
    assert t.Envelope(content, signatures) == expected


def test_a_half_group_that_was_signed_elsewhere_can_be_read():
    envelope = t.Envelope.sign(GENESIS.network, DATE, 1, linked(PAYMENT, *STOPS), KEYS)
    assert t.Envelope.parse(bytes(envelope)) == envelope
