"""A date in seconds is refused, since the ledger would take it for something else."""

import asyncio
import time

import pytest

import tallyrun as t
from test_vectors import GENESIS, KEYS

TOMORROW = int(time.time()) + 86_400


def side(date: int) -> t.Instruction:
    terms = {"asset": 101, "quantity": 1, "cash": 1, "valid_until": TOMORROW * 1_000}
    return t.Instruction(0, t.Side.DELIVER, 100, 1, trade=f"T@{date}", **terms)


@pytest.mark.parametrize("mistake", [side(TOMORROW), side(TOMORROW * 1_000).dated(TOMORROW)])
def test_a_date_in_seconds_is_neither_signed_nor_batched_but_can_be_read(mistake):
    async def run() -> None:
        async with t.Client(GENESIS, ["http://127.0.0.1:1"]) as client:
            with pytest.raises(t.MalformedError, match=f"{TOMORROW}000$"):
                client.sign([mistake], KEYS)
            with pytest.raises(t.MalformedError, match=f"{TOMORROW}000$"):
                t.Batcher(client, KEYS).add(mistake)

    asyncio.run(run())
    others = t.Envelope.sign(GENESIS.network, 1, 1, [t.Entry("", False, mistake)], KEYS)
    assert t.Envelope.parse(bytes(others)) == others


def test_milliseconds_and_serial_numbers_are_signed():
    right = side(TOMORROW * 1_000)
    entries = [right, right.dated(TOMORROW * 1_000), right.dated(0), side(4_000_000_001)]
    envelope = t.Client(GENESIS, ["http://127.0.0.1:1"]).sign(entries, KEYS)
    assert [entry.transaction for entry in envelope.content.entries] == entries
