"""The Python SDK against the lab's validator that lies to clients.

The truth comes from the honest validators' JSON, which the SDK has no part in reading.
"""

import asyncio
from collections import Counter
from contextlib import aclosing

import pytest

import tallyrun as t
from devnet import PATIENCE, Devnet

pytestmark = pytest.mark.anyio

LIAR, HONEST = 0, 1
MEMBER = t.SecretKey.development(0)
PAYER, OPENING_CASH = 100, 10**8
ENVELOPES = 150


@pytest.fixture
def network(tmp_path):
    with Devnet(tmp_path) as network:
        network.kill(LIAR)
        network.start_in_lab(LIAR, "--liar", "client-liar", "--gang", str(LIAR))
        network.wait_until_healthy(LIAR)
        yield network


@pytest.fixture
def caught(caplog):
    """How often the SDK has rejected an answer, by its reason."""
    return lambda: Counter(str(it.args[1]) for it in caplog.records if it.name == "tallyrun")


def true_result(network: Devnet, envelope: bytes) -> tuple:
    certified = network.get(HONEST, f"/v1/envelopes/{envelope.hex()}")["certified"]
    proof, result = certified["proof"], certified["result"]
    checkpoint = [*proof["links"], proof["certificate"]["checkpoint"]][0]
    return checkpoint["height"], result["first_index"], tuple(result["outcomes"])


def payments(client: t.Client) -> list[t.Envelope]:
    """Each holds one payment that settles and one that does not."""
    entries = [t.Transfer(PAYER, 201, t.CASH, 1), t.Transfer(PAYER, 201, t.CASH, 2**60)]
    return [client.sign(entries, [MEMBER]) for _ in range(ENVELOPES)]


async def test_with_only_the_liar_to_ask_no_false_result_is_believed(network, caught):
    async with t.Client(network.genesis, [network.urls[LIAR]]) as client:
        envelopes = payments(client)
        verdicts = await asyncio.gather(*(client.submit(it, timeout=5) for it in envelopes))
    for envelope, verdict in zip(envelopes, verdicts, strict=True):
        if not isinstance(verdict, t.Unknown):
            believed = verdict.height, verdict.first_index, verdict.outcomes
            assert believed == true_result(network, envelope.id)
    print(caught())
    assert len(caught()) == 5


async def test_with_only_the_liar_to_ask_no_false_read_or_block_is_believed(network, caught):
    async def believed(question) -> list:
        try:
            return [await question]
        except (t.DeadlineError, t.RefusedError):
            return []

    honest = t.Client(network.genesis, network.urls[HONEST:])
    async with honest, t.Client(network.genesis, [network.urls[LIAR]]) as client:
        paid = await asyncio.gather(*map(honest.submit, payments(honest)))
        height = paid[0].height
        [truth, *_] = await honest.blocks(height)
        async with t.Client(network.genesis, network.urls[:1], min_height=honest.min_height) as at:
            asked = [(PAYER, 300, 10**9)[n % 3] for n in range(90)]
            reads = await asyncio.gather(*(believed(at.account(id, timeout=3)) for id in asked))
        pages = await asyncio.gather(*(believed(client.blocks(height, timeout=3)) for _ in asked))

    cash = {PAYER: OPENING_CASH - ENVELOPES, 300: OPENING_CASH, 10**9: None}
    for account, answers in zip(asked, reads, strict=True):
        for read in answers:
            assert (read.id, read.account and read.balance(t.CASH)) == (account, cash[account])
    for [page] in filter(None, pages):
        assert list(page[0].transactions()) == list(truth.transactions())
    print(caught())
    assert len(caught()) >= 5


async def test_with_the_liar_as_its_own_validator_a_member_settles_once(network, caught):
    async with t.Client(network.genesis, network.urls) as client:
        envelopes = payments(client)
        verdicts = await asyncio.gather(*(client.submit(it, timeout=PATIENCE) for it in envelopes))
        truths = [true_result(network, envelope.id) for envelope in envelopes]
        assert [(it.height, it.first_index, it.outcomes) for it in verdicts] == truths
        assert (await client.account(PAYER)).balance(t.CASH) == OPENING_CASH - ENVELOPES

    expected = sorted(
        (height, first + position, outcome)
        for height, first, outcomes in truths
        for position, outcome in enumerate(outcomes)
    )
    async with (
        t.Client(network.genesis, network.urls) as client,
        aclosing(client.follow(expected[0][0])) as chain,
    ):
        followed = [await anext(chain) for _ in expected]
    assert [(it.height, it.index, it.outcome) for it in followed] == expected
    assert caught()
