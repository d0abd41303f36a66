"""What an outbox or a batcher turns back never runs, and it does that only with a patience."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

import tallyrun as t
from devnet import PATIENCE, Devnet

pytestmark = pytest.mark.anyio

OPENING_CASH = 100_000_000
PAYEE = 999


class Payer:
    """Pays a cent with each call, out of an account of its party."""

    def __init__(self, party: int, send: Callable[[str, t.Transfer], asyncio.Future]) -> None:
        self.account = 100 + party
        self.send = send
        self.calls: list[asyncio.Future] = []

    def pay(self, key: int) -> asyncio.Future:
        return self.send(str(key), t.Transfer(self.account, PAYEE, 0, 1))

    def pay_more(self, count: int) -> None:
        for _ in range(count):
            self.calls.append(self.pay(len(self.calls)))

    def turned_back(self) -> list[int]:
        failed = {key: call.exception() for key, call in enumerate(self.calls) if call.done()}
        assert all(isinstance(error, t.TurnedBackError | None) for error in failed.values())
        return [key for key, error in failed.items() if error]

    async def paid(self, client: t.Client) -> int:
        return OPENING_CASH - (await client.account(self.account)).account.balance(0)

    async def check_the_books(self, client: t.Client) -> None:
        await asyncio.wait(self.calls)
        turned_back = self.turned_back()
        assert await self.paid(client) == len(self.calls) - len(turned_back)
        for key in turned_back[:1]:
            while isinstance(
                (await asyncio.gather(self.pay(key), return_exceptions=True))[0], t.TurnedBackError
            ):
                await asyncio.sleep(0.1)
            assert await self.paid(client) == len(self.calls) - len(turned_back) + 1


class Payers(contextlib.AsyncExitStack):
    def __init__(self, network: Devnet) -> None:
        super().__init__()
        self.network = network

    async def client(self) -> t.Client:
        return await self.enter_async_context(t.Client(self.network.genesis, self.network.urls))

    async def outbox(self, party: int, **patience: float) -> Payer:
        folder, keys = self.network.folder / f"outbox-{party}", [t.SecretKey.development(party)]
        outbox = t.Outbox(folder, await self.client(), party, "fees", keys, **patience)
        await self.enter_async_context(outbox)
        return Payer(party, lambda key, payment: outbox.send(key, [payment], timeout=10 * PATIENCE))

    async def batcher(self, party: int, **patience: float) -> Payer:
        keys = [t.SecretKey.development(party)]
        batcher = t.Batcher(await self.client(), keys, timeout=10 * PATIENCE, **patience)
        await self.enter_async_context(batcher)
        return Payer(party, lambda key, payment: batcher.add(payment, key))


async def pay_until_turned_back(impatient: list[Payer], others: list[Payer], count: int) -> None:
    async with asyncio.timeout(PATIENCE):
        while waiting := [payer for payer in impatient if not payer.turned_back()]:
            for payer in waiting + others:
                payer.pay_more(count)
            await asyncio.sleep(0.1)


async def test_in_an_overload_either_limit_turns_payments_back_and_those_never_run(
    tmp_path: Path,
) -> None:
    with Devnet(tmp_path, "--validators", "1", "--accounts", "1000") as network:
        network.kill(0)
        order = network.start_in_lab(0, admission={"max_lag_work": 10_000})
        network.wait_until_healthy(0)
        async with Payers(network) as payers:
            impatient = [
                await payers.outbox(1, patience=0.5),
                await payers.outbox(2, overload_patience=0.5),
                await payers.batcher(3, patience=0.5),
                await payers.batcher(4, overload_patience=0.5),
            ]
            patient = [await payers.outbox(5), await payers.batcher(6)]
            order(max_rate=100)
            try:
                await pay_until_turned_back(impatient, patient, 10)
            finally:
                order()
            for payer in impatient + patient:
                await payer.check_the_books(await payers.client())
            assert not any(payer.turned_back() for payer in patient)


async def test_in_an_outage_only_the_longest_wait_turns_payments_back(tmp_path: Path) -> None:
    with Devnet(tmp_path, "--validators", "1", "--accounts", "1000") as network:
        async with Payers(network) as payers:
            impatient = await payers.outbox(1, patience=0.5)
            other = await payers.outbox(2, overload_patience=0.1)
            os.kill(network.pids[0], signal.SIGSTOP)
            try:
                await pay_until_turned_back([impatient], [other], 1)
                assert not other.turned_back()
            finally:
                os.kill(network.pids[0], signal.SIGCONT)
            for payer in impatient, other:
                await payer.check_the_books(await payers.client())


@pytest.mark.parametrize("limit", ["patience", "overload_patience"])
@pytest.mark.parametrize("seconds", [-1, float("nan")])
async def test_a_patience_is_a_number_of_seconds(limit: str, seconds: float) -> None:
    with pytest.raises(t.MalformedError, match="a patience"):
        t.Batcher(None, [], **{limit: seconds})
