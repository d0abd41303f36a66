"""A batcher sends no envelope that has not been saved."""

import asyncio
import threading
from concurrent.futures import Future

import pytest

import tallyrun as t
from test_vectors import GENESIS, KEYS


def pay(save, steps: list[str]) -> BaseException | None:
    async def submit(*_, **__) -> t.Verdict:
        steps.append("sent")
        return t.Unknown(None)

    async def run() -> BaseException | None:
        async with t.Client(GENESIS, ["http://127.0.0.1:1"]) as client:
            client.submit = submit
            async with t.Batcher(client, KEYS, save=save) as batcher:
                payment = batcher.add(t.Sweep(1, 2, 0))
            return payment.exception()

    return asyncio.run(run())


@pytest.mark.parametrize("is_threads", [False, True], ids=["coroutine", "future of a thread"])
@pytest.mark.parametrize("fails", [False, True])
def test_a_save_that_must_be_awaited_ends_before_the_envelope_leaves(fails, is_threads):
    steps = []

    async def save(_: t.Envelope) -> None:
        await asyncio.sleep(0)
        if fails:
            raise OSError("the disk is full")
        steps.append("saved")

    def hand_over(envelope: t.Envelope) -> Future[None]:
        return asyncio.run_coroutine_threadsafe(save(envelope), asyncio.get_running_loop())

    assert isinstance(pay(hand_over if is_threads else save, steps), OSError) == fails
    assert steps == ([] if fails else ["saved", "sent"])


def test_a_save_that_is_cancelled_sends_nothing_and_says_so():
    def save(_: t.Envelope) -> asyncio.Future[None]:
        saving = asyncio.get_running_loop().create_future()
        saving.cancel()
        return saving

    steps = []
    assert isinstance(pay(save, steps), t.TallyrunError)
    assert steps == []


@pytest.mark.parametrize("step", ["signing", "saving", "sending"])
def test_a_batcher_that_is_cancelled_says_whether_the_envelope_may_have_left(step):
    async def run() -> asyncio.Future[t.Batched]:
        loop, reached, over = asyncio.get_running_loop(), asyncio.Event(), threading.Event()

        async def stall(*_, **__) -> None:
            reached.set()
            await asyncio.Event().wait()

        def wait_for_a_device(*_) -> None:
            loop.call_soon_threadsafe(reached.set)
            over.wait()

        async with t.Client(GENESIS, ["http://127.0.0.1:1"]) as client:
            client.submit = stall
            if step == "signing":
                client.sign = wait_for_a_device
            batcher = t.Batcher(client, KEYS, save=stall if step == "saving" else None)
            payment = batcher.add(t.Sweep(1, 2, 0))
            leaving = asyncio.create_task(batcher.__aexit__())
            await reached.wait()
            leaving.cancel()
            await asyncio.wait([leaving])
            over.set()
            assert leaving.cancelled()
            return payment

    payment = asyncio.run(run())
    assert payment.done()
    if step == "sending":
        assert isinstance(payment.result().verdict, t.Unknown)
    else:
        assert isinstance(payment.exception(), t.TallyrunError)
