"""A batcher sends no envelope that has not been saved."""

import asyncio

import pytest

import tallyrun as t
from test_vectors import GENESIS, KEYS


@pytest.mark.parametrize("fails", [False, True])
def test_a_save_that_must_be_awaited_ends_before_the_envelope_leaves(fails):
    steps = []

    async def save(_: t.Envelope) -> None:
        await asyncio.sleep(0)
        if fails:
            raise OSError("the disk is full")
        steps.append("saved")

    async def submit(*_, **__) -> t.Verdict:
        steps.append("sent")
        return t.Unknown(None)

    async def pay() -> BaseException | None:
        async with t.Client(GENESIS, ["http://127.0.0.1:1"]) as client:
            client.submit = submit
            async with t.Batcher(client, KEYS, save=save) as batcher:
                payment = batcher.add(t.Sweep(1, 2, 0))
            return payment.exception()

    assert isinstance(asyncio.run(pay()), OSError) == fails
    assert steps == ([] if fails else ["saved", "sent"])
