"""The inquiries about envelopes that an outage has left behind, on a simulated clock."""

import asyncio
import selectors
from collections import Counter
from unittest import mock

import pytest

import tallyrun as t
from tallyrun import proofs
from tallyrun._hashing import Path
from test_retired_keys import FIRST, certify
from test_vectors import GENESIS

KEY = t.SecretKey.development(0)


class Clock(selectors.SelectSelector):
    """Time passes only in place of a wait."""

    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


def simulate(main):
    clock = Clock()
    with (
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner,
        mock.patch.object(runner.get_loop(), "time", lambda: clock.now),
        mock.patch("tallyrun._inquiry.clock_ms", lambda: int(clock.now * 1e3)),
    ):
        return runner.run(main()), clock.now


def client_and_backlog(length):
    client = t.Client(GENESIS, [f"http://{it}.test" for it in range(len(GENESIS.validators))])
    entries = [t.Entry("", False, t.Freeze(7))]
    return client, [t.Envelope.sign(GENESIS.network, 1, it, entries, [KEY]) for it in range(length)]


def work_off(length, delay_s):
    """How long the verdicts take, and the most envelopes that are asked about at once."""
    client, backlog = client_and_backlog(length)
    asked, most = Counter(), 0

    async def ask_fate(validator, envelope, expiry, query):
        nonlocal most
        if query.get("wait") == "none":
            return proofs.NotFound()
        asked[envelope] += 1
        most = max(most, len(+asked))
        try:
            await asyncio.sleep(delay_s(validator))
        finally:
            asked[envelope] -= 1
        return t.ExpiryStatement(GENESIS.epoch, validator, envelope, expiry, bytes(64))

    async def main():
        return await asyncio.gather(*(client.lookup(it, timeout=600) for it in backlog))

    client._ask_fate = ask_fate
    verdicts, seconds = simulate(main)
    assert all(isinstance(it, t.Expired) for it in verdicts)
    return seconds, most


def test_validators_that_are_busy_are_asked_about_few_expired_envelopes_at_once():
    seconds, most = work_off(100, lambda _: 0.5)
    # Four rounds are open, and one that has ended may not have hung up yet.
    assert most <= 8
    assert seconds < 32


def test_a_slow_liar_does_not_hold_down_the_pace_of_inquiries():
    seconds, _ = work_off(100, lambda validator: 60 if validator == 0 else 0.1)
    assert seconds < 2.5


def test_a_result_does_not_wait_behind_expiries_that_a_stalled_chain_cannot_prove():
    client, backlog = client_and_backlog(20)
    result = proofs.EnvelopeResult(backlog[-1].id, 0, (), (), ())
    certified = t.Certified(result, Path(0, ()), proofs.CheckpointProof((), certify(FIRST)))

    async def ask_fate(_validator, envelope, _expiry, query):
        if envelope == result.envelope:
            return certified
        await asyncio.sleep(0 if query.get("wait") == "none" else 5)
        return proofs.NotFound()

    async def main():
        return await asyncio.gather(*(client.lookup(it, timeout=2) for it in backlog))

    client._ask_fate = ask_fate
    verdicts, _ = simulate(main)
    assert verdicts[-1] is certified


@pytest.mark.parametrize("home_s", [0, 600])
def test_nor_does_it_if_the_home_denies_it_or_is_silent(home_s):
    client, backlog = client_and_backlog(20)
    result = proofs.EnvelopeResult(backlog[-1].id, 0, (), (), ())
    certified = t.Certified(result, Path(0, ()), proofs.CheckpointProof((), certify(FIRST)))

    async def ask_fate(validator, envelope, _expiry, query):
        if validator == 0:
            await asyncio.sleep(home_s)
        elif envelope == result.envelope:
            return certified
        await asyncio.sleep(0 if query.get("wait") == "none" else 5)
        return proofs.NotFound()

    async def main():
        return await asyncio.gather(*(client.lookup(it, timeout=8) for it in backlog))

    client._ask_fate = ask_fate
    verdicts, _ = simulate(main)
    assert verdicts[-1] is certified


def test_inquiries_that_are_given_up_leave_no_turn_taken():
    client, (provable, *backlog) = client_and_backlog(101)

    async def ask_fate(validator, envelope, expiry, _query):
        await asyncio.sleep(0 if envelope == provable.id else 600)
        return t.ExpiryStatement(GENESIS.epoch, validator, envelope, expiry, bytes(64))

    async def give_up(nth, envelope):
        seconds = nth * 37 % 100 / 10
        if nth % 2:
            return await client.lookup(envelope, timeout=seconds)
        return await asyncio.wait_for(client.lookup(envelope, timeout=600), seconds)

    async def main():
        await asyncio.gather(*(give_up(*it) for it in enumerate(backlog)), return_exceptions=True)
        return await client.lookup(provable, timeout=0.1)

    client._ask_fate = ask_fate
    assert isinstance(simulate(main)[0], t.Expired)
