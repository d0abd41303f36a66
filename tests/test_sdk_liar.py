"""The Python SDK against the lab's validator that lies to clients.

The truth comes from the honest validators' JSON, which the SDK has no part in reading.
"""

import asyncio
import statistics
import time
from collections import Counter
from contextlib import aclosing, suppress

import pytest

import tallyrun as t
from devnet import PATIENCE, Devnet

pytestmark = pytest.mark.anyio

LIAR, HONEST = 0, 1
MEMBER = t.SecretKey.development(0)
PAYER, OPENING_CASH = 100, 10**8
ENVELOPES = 150
# The liar chooses its forgeries at random, so a test goes on until each check has caught one.
REASONS = {
    "the answer is about something other than what was asked",
    "the proof does not lead to the certified root",
    "the checkpoints do not lead to the certified one",
    "too few validators signed",
    "the signature does not verify",
}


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
    async with asyncio.timeout(PATIENCE):
        while not caught().keys() >= REASONS:
            async with t.Client(network.genesis, [network.urls[LIAR]]) as client:
                envelopes = payments(client)
                verdicts = await asyncio.gather(*(client.submit(it, timeout=4) for it in envelopes))
            for envelope, verdict in zip(envelopes, verdicts, strict=True):
                if not isinstance(verdict, t.Unknown):
                    believed = verdict.height, verdict.first_index, verdict.outcomes
                    assert believed == true_result(network, envelope.id)
    print(caught())


async def test_with_only_the_liar_to_ask_no_false_read_is_believed(network, caught):
    cash = {PAYER: OPENING_CASH, 300: OPENING_CASH, 10**9: None}

    async def read(client: t.Client, account: int) -> None:
        with suppress(t.DeadlineError, t.RefusedError):
            answer = await client.account(account, timeout=2)
            assert (answer.id, answer.account and answer.balance(0)) == (account, cash[account])

    async with t.Client(network.genesis, network.urls[HONEST:]) as honest:
        # From the second round on, the liar has true answers that have gone stale.
        async with asyncio.timeout(PATIENCE):
            while not caught().keys() >= REASONS or cash[PAYER] > OPENING_CASH - 2 * ENVELOPES:
                await asyncio.gather(*map(honest.submit, payments(honest)))
                cash[PAYER] -= ENVELOPES
                liar = [network.urls[LIAR]]
                async with t.Client(network.genesis, liar, min_height=honest.min_height) as client:
                    await asyncio.gather(*(read(client, account) for account in 40 * list(cash)))
    print(caught())


async def test_with_only_the_liar_to_ask_no_false_block_is_believed(network, caught):
    async def read(client: t.Client) -> None:
        with suppress(t.DeadlineError, t.RefusedError):
            for expected, block in enumerate(await client.blocks(height, timeout=2), height):
                [truth] = network.get(HONEST, f"/v1/blocks?height={expected}&limit=1")
                assert [(it.envelope.hex(), it.outcome) for it in block.transactions()] == [
                    (result["envelope"], outcome)
                    for result in truth["results"]
                    for outcome in result["outcomes"]
                ]

    async with t.Client(network.genesis, network.urls[HONEST:]) as honest:
        paid = await asyncio.gather(*map(honest.submit, payments(honest)))
    height = statistics.mode(verdict.height for verdict in paid)
    async with asyncio.timeout(PATIENCE):
        while not caught().keys() >= REASONS:
            async with t.Client(network.genesis, [network.urls[LIAR]]) as client:
                await asyncio.gather(*(read(client) for _ in range(50)))
    print(caught())


async def settle_and_follow(network: Devnet, paid: int) -> None:
    async with t.Client(network.genesis, network.urls) as client:
        envelopes = payments(client)
        verdicts = await asyncio.gather(*(client.submit(it, timeout=PATIENCE) for it in envelopes))
        truths = [true_result(network, envelope.id) for envelope in envelopes]
        assert [(it.height, it.first_index, it.outcomes) for it in verdicts] == truths
        assert (await client.account(PAYER)).balance(t.CASH) == OPENING_CASH - paid - ENVELOPES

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


async def test_with_the_liar_as_its_own_validator_a_member_settles_once(network, caught):
    # The liar may only refuse or stall, or honest validators may answer before it has lied.
    for paid in range(0, 10 * ENVELOPES, ENVELOPES):
        await settle_and_follow(network, paid)
        if caught():
            break
    assert caught()


async def test_the_liar_can_neither_falsify_nor_hide_how_an_instruction_ended(network, caught):
    until = int(time.time() + 3_600) * 1_000
    sales = [
        t.Instruction(0, t.Side.DELIVER, PAYER, 1, 101, 1, 0, f"T-{n}", until, hold=True)
        for n in range(300)
    ]
    async with t.Client(network.genesis, network.urls[HONEST:]) as honest:
        await honest.submit(honest.sign([*sales, *(it.cancellation for it in sales)], [MEMBER]))

    endings = [t.Ending(sale, "", t.Cancelled(300 + n)) for n, sale in enumerate(sales)]

    async def wait(client: t.Client, nth: int, timeout: float) -> None:
        notice = await client.ending(sales[nth], timeout=timeout)
        assert notice.end_of(sales[nth]) == endings[nth].end

    async def follow(client: t.Client, timeout: float) -> None:
        async with aclosing(client.notices(0, timeout=timeout)) as notices:
            for start in range(0, 300, 128):
                assert list((await anext(notices)).notice.endings) == endings[start : start + 128]

    async def ask_the_liar(nth: int) -> None:
        async with t.Client(network.genesis, [network.urls[LIAR]]) as client:
            with suppress(t.DeadlineError, t.RefusedError):
                await (wait(client, nth, 0.5) if nth % 2 else follow(client, 0.5))

    async with asyncio.timeout(PATIENCE):
        while not caught().keys() >= REASONS:
            await asyncio.gather(*map(ask_the_liar, range(0, 300, 25)))
    async with t.Client(network.genesis, network.urls) as client:
        await asyncio.gather(wait(client, 200, PATIENCE), follow(client, PATIENCE))
