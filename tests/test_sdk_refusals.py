"""The reason for `Unknown`, or for a read that fails, does not point away from what happened."""

import asyncio

import pytest

from tallyrun import Problem, RefusedError
from tallyrun._delivery import Delivery, Terms
from tallyrun._hedged_read import HedgedRead
from tallyrun._roster import Roster
from tallyrun.errors import UnreachableError


def test_no_refusal_is_reported_of_an_envelope_that_a_lost_lead_may_have_taken():
    delivery = Delivery(Roster(0, range(100, 104)), Terms(100, 1, 2, 60_000), 0)
    starting = Problem("catching_up", "", 100)
    lead, standby = delivery.poll(0)
    delivery.replied(lead, "failed", 10)
    [second] = delivery.poll(10)
    delivery.replied(standby, starting, 20)
    delivery.replied(second, starting, 20)
    assert delivery.refusal(20) is None


def test_no_refusal_is_reported_of_an_envelope_that_nobody_was_asked_about():
    roster, stalled = Roster(0, range(100, 102)), Problem("no_quorum", "", 1000)
    new = Delivery(roster, Terms(100, 0, 2, 60_000), 0)
    for now in (0, 10):
        [lead] = new.poll(now)
        new.replied(lead, stalled, now + 10)
    settled = Delivery(roster, Terms(100, 0, 3, 60_000), 30)
    assert not settled.poll(30)
    assert settled.refusal(500) is None


@pytest.mark.anyio
async def test_a_read_that_most_refuse_gives_their_reason_although_one_validator_is_down():
    refused, failed_after_them = set(), asyncio.Event()

    async def ask(validator: int) -> None:
        if validator == 3:
            if len(refused) == 3:
                failed_after_them.set()
            raise UnreachableError("connection refused")
        refused.add(validator)
        raise RefusedError(Problem("forbidden", "only parties may read", None))

    read = HedgedRead(Roster(0, range(100, 104)), ask, anywhere=False)
    reading = asyncio.create_task(read.run())
    await failed_after_them.wait()
    reading.cancel()
    assert "only parties may read" in read.last_failure
