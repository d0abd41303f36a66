"""The Python SDK against honest validators, which may be down."""

import asyncio
import os
import signal
import ssl
import subprocess
import time
from collections import Counter
from contextlib import aclosing

import pytest
import trustme

import tallyrun as t
from devnet import PATIENCE, TALLYRUN, eventually

pytestmark = pytest.mark.anyio

MEMBER, VENUE = t.SecretKey.development(0), t.SecretKey.development(100)
PAYER, PAYEE, SECURITY, OPENING_CASH = 100, 201, 101, 10**8
PAYMENT = t.Transfer(PAYER, PAYEE, t.CASH, 1)


async def references_on_chain(client: t.Client) -> Counter:
    """How often each of the payer's references was executed, up to a last payment made now."""
    last = client.sign([PAYMENT], [MEMBER])
    assert isinstance(await client.submit(last, timeout=PATIENCE), t.Certified)
    references = Counter()
    async with aclosing(client.follow()) as chain:
        async for executed in chain:
            if executed.envelope == last.id:
                break
            if executed.entry.transaction == PAYMENT:
                references[int(executed.entry.reference)] += 1
    return references


async def test_a_trade_settles_once_and_reads_show_it(network):
    async with t.Client(network.genesis, network.urls) as client:
        trade, overdraft = t.Trade(PAYER, PAYEE, SECURITY, 10, 523), t.Transfer(PAYER, 1, 0, 2**60)
        envelope = client.sign([trade, overdraft], [MEMBER, VENUE])
        first = await client.submit(envelope)
        assert first.outcomes == (t.Outcome.SETTLED, t.Outcome.INSUFFICIENT_CASH)

    async with t.Client(network.genesis, network.urls[::-1], min_height=first.height) as client:
        again = await client.submit(t.Envelope.parse(bytes(envelope)))
        assert again.result == first.result == (await client.lookup(envelope.id)).result
        buyer = await client.account(PAYEE)
        assert buyer.height >= first.height
        assert (buyer.balance(SECURITY), buyer.balance(t.CASH)) == (10, OPENING_CASH - 523)
        assert len((await client.account(3)).account.holdings) == 1_001
        assert (await client.account(2**63)).account is None
        async with aclosing(client.follow(first.height, first.first_index + 1)) as chain:
            assert (await anext(chain)).entry.transaction == overdraft


async def test_a_refusal_is_a_reason_and_only_an_expiry_is_a_verdict(network):
    async with t.Client(network.genesis, network.urls, lifetime=3) as client:
        refused = await client.submit(client.sign([PAYMENT], [t.SecretKey.generate()]))
        assert isinstance(refused, t.Unknown) and refused.refusal.code == "unknown_signer"

        unsent = client.sign([PAYMENT], [MEMBER])
        assert isinstance(await client.lookup(unsent, timeout=0.5), t.Unknown)
        expired = await client.lookup(unsent, timeout=PATIENCE)
        assert len({statement.validator for statement in expired.statements}) == 3
        assert isinstance(await client.lookup(unsent.id, timeout=0.5), t.Unknown)
        assert isinstance(await client.submit(unsent, timeout=PATIENCE), t.Expired)


async def test_every_call_ends_when_no_validator_answers(network):
    async with t.Client(network.genesis, network.urls) as client, asyncio.timeout(PATIENCE):
        envelope = client.sign([PAYMENT], [MEMBER])
        for pid in network.pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            assert isinstance(await client.submit(envelope, timeout=0.3), t.Unknown)
            assert isinstance(await client.lookup(envelope.id, timeout=0.3), t.Unknown)
            with pytest.raises(t.DeadlineError):
                await client.account(PAYER, timeout=0.3)
            with pytest.raises(t.DeadlineError):
                await anext(client.follow(timeout=0.3))
        finally:
            for pid in network.pids[1:]:
                os.kill(pid, signal.SIGCONT)
        assert isinstance(await client.submit(envelope, timeout=PATIENCE), t.Certified)
        network.kill(0)


async def test_no_read_is_answered_from_below_the_minimum_height(network):
    async with t.Client(network.genesis, network.urls, min_height=10**9) as client:
        with pytest.raises(t.DeadlineError):
            await client.account(PAYER, timeout=1)


async def test_each_payment_settles_once_while_its_validator_is_killed(distant_network):
    network, payments, saved = distant_network, [], []

    async def pay(count: int) -> None:
        for _ in range(count):
            payments.append(batcher.add(PAYMENT, reference=str(len(payments))))
            await asyncio.sleep(0.002)

    async with t.Client(network.genesis, network.urls) as client:
        async with t.Batcher(client, [MEMBER], timeout=PATIENCE, save=saved.append) as batcher:
            for _ in range(2):
                await pay(500)
                assert not all(payment.done() for payment in payments)
                network.kill(0)
                await pay(500)
                await asyncio.to_thread(network.start, 0)
                await asyncio.to_thread(network.wait_until_healthy, 0)
        assert {payment.result().outcome for payment in payments} == {t.Outcome.SETTLED}
        assert len(saved) < len(payments)

        repeats = await asyncio.gather(*(client.submit(envelope) for envelope in saved))
        assert {verdict.result for verdict in repeats} == {
            payment.result().verdict.result for payment in payments
        }
        assert (await client.account(PAYER)).balance(t.CASH) == OPENING_CASH - len(payments)
        assert await references_on_chain(client) == Counter(range(len(payments)))


def test_a_party_reads_over_tls_and_a_stranger_does_not(network, tmp_path):
    authority, trust, pem = trustme.CA(), ssl.create_default_context(), tmp_path / "api.pem"
    authority.configure_trust(trust)
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem)
    network.kill(0)
    network.start(0, api={"readers": "parties", "tls": {"certificate": str(pem), "key": str(pem)}})
    urls = [network.urls[0].replace("http:", "https:")]
    key = tmp_path / "member.key"
    subprocess.run([TALLYRUN, "keys", "new", key, "--development", "0"], check=True)

    def connect(**options) -> t.BlockingClient:
        return t.BlockingClient(t.Client(network.genesis, urls, **options))

    with connect(tls=trust, reader=t.SecretKey.read(key)) as client:
        paid = client.submit(client.sign([PAYMENT], [MEMBER]), timeout=PATIENCE)
        assert client.account(PAYER).balance(t.CASH) == OPENING_CASH - 1
        assert next(client.follow(paid.height)).entry.transaction == PAYMENT
    for reader in [None, t.SecretKey.generate()]:
        with connect(tls=trust, reader=reader) as client, pytest.raises(t.RefusedError):
            client.account(PAYER)
    with connect(reader=MEMBER) as client, pytest.raises(t.DeadlineError, match="certificate"):
        client.account(PAYER, timeout=2)


async def test_a_new_client_reads_no_balance_that_is_older_than_it_allows(network):
    network.wait_until_healthy(0)
    async with t.Client(network.genesis, network.urls[:1]) as client:
        await client.account(100)
    network.kill(2)
    network.kill(3)
    eventually(lambda: time.time() - network.get(0, "/v1/status")["time"] / 1e3 > 2)
    async with t.Client(network.genesis, network.urls[:1], max_age=1) as client:
        with pytest.raises(t.DeadlineError, match=r"its state is \d+ s old"):
            await client.account(100, timeout=3)
