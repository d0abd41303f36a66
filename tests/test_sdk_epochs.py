"""The Python SDK follows seats that leave and return, and verifies their changes offline.

test_proven_reads.py takes each of its reads across one change of epoch.
"""

import subprocess
import time
import urllib.error
import urllib.request
from dataclasses import replace

import pytest

import tallyrun as t
from devnet import PATIENCE, ROOT, eventually
from tallyrun._codec import decode_as
from tallyrun._hashing import digest

GOVERNOR = t.SecretKey(digest("development-governor", b""))
PAYMENT, PAYER = t.Transfer(50, 60, t.CASH, 1), t.SecretKey.development(50)

pytestmark = pytest.mark.anyio


async def change(network, client: t.Client, reconfiguration) -> None:
    epoch = network.get(0, "/v1/status")["epoch"]
    decision = t.Propose(t.Reconfigure(reconfiguration))
    assert (await client.submit(client.sign([decision], [GOVERNOR]))).outcomes == ("settled",)
    eventually(lambda: network.get(0, "/v1/status")["epoch"] > epoch)


async def hear_newcomer(network, client: t.Client, seat: int) -> None:
    def word() -> bytes:
        url, headers = (
            f"{network.urls[seat]}/v1/declaration",
            {"Accept": "application/octet-stream"},
        )
        try:
            with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as answer:
                return decode_as(bytes | None, answer.read())
        except urllib.error.HTTPError:
            return b""

    assert (await client.submit(t.Envelope.parse(eventually(word)))).outcomes == ("settled",)


async def test_results_and_expiries_are_proven_after_changes_of_validators(network):
    async with t.Client(network.genesis, network.urls) as client:
        first = client.sign([PAYMENT], [PAYER])
        old = await client.submit(first)
        await change(network, client, t.ChangeValidatorsLoweringF((), (3,), least_f=0))
        await hear_newcomer(network, client, 3)
        await change(network, client, t.ChangeValidators((3,), (1,)))
        envelope = client.sign([PAYMENT], [PAYER])
        new = await client.submit(envelope)
        assert new.proof.certificate.checkpoint.epoch == 2
        assert list(client.verifier.record.validators) == [0, 2, 3]
        changes = client.verifier.changes

    async with t.Client(network.genesis, network.urls, lifetime=0.1) as late:
        unsent = late.sign([PAYMENT], [PAYER])
        assert [it.epoch for it in (await late.lookup(unsent)).statements] == [2, 2, 2]
    async with t.Client(network.genesis, network.urls) as careful:
        with pytest.raises(t.ForgeryError):
            await careful.trust(bytes(32), timeout=5)
        assert careful.verifier.changes == ()
        await careful.trust(changes[-1].certificate.checkpoint.id)
        assert careful.verifier.record == changes[-1].next

    offline = t.Verifier(network.genesis)
    with pytest.raises(t.UnknownEpochError):
        offline.result(new, envelope.id)
    swapped = replace(changes[0], next=replace(changes[0].next, protocol=1))
    last = replace(changes[0].certificate.checkpoint, next_epoch=swapped.next.id)
    unsigned = replace(swapped, certificate=replace(swapped.certificate, checkpoint=last))
    for forged in swapped, unsigned, changes[1]:
        with pytest.raises(t.ForgeryError):
            offline.follow([forged])
    offline.follow(t.EpochChange.parse(bytes(it)) for it in changes)
    offline.result(new, envelope.id)

    # Nothing that the first validators sign counts any more, be it true or false.
    with pytest.raises(t.EpochEndedError):
        offline.result(old, first.id)
    with pytest.raises(t.EpochEndedError):
        offline.expiry(t.ExpiryStatement(0, 0, first.id, 1, bytes(64)), first.id, 1)
    async with t.Client(network.genesis, network.urls) as renewing:
        offline.result(await renewing.lookup(first), first.id)


async def test_a_client_dates_its_envelopes_by_the_clock_that_the_governors_have_set(
    network, tmp_path
):
    ahead_ms = 590_000
    async with t.Client(network.genesis, network.urls) as governor:
        await change(network, governor, t.SetClock(ahead_ms))

    def has_jumped(validator: int) -> bool:
        return network.get(validator, "/v1/status")["time"] > time.time() * 1e3 + ahead_ms / 2

    eventually(lambda: all(map(has_jumped, range(4))))
    async with t.Client(network.genesis, network.urls) as client:
        stale = client.sign([PAYMENT], [PAYER])
        assert isinstance(await client.submit(stale), t.Expired)
        assert client.verifier.record.clock_ahead_ms == ahead_ms
        assert (await client.submit(client.sign([PAYMENT], [PAYER]))).outcomes == ("settled",)
        offline = t.Verifier(network.genesis)
        offline.recall(bytes(client.verifier.memory))
        assert offline.record == client.verifier.record

        # Java's outbox signs again only what is proven expired, so each row is paid once.
        before = (await client.account(70)).account.balance(t.CASH)
        payer = [ROOT / "tests/Payer.java", network.folder, tmp_path / "outbox", "70", "3", "60000"]
        command = ["java", "-cp", f"{ROOT}/sdk/java/target/*", *payer]
        printed = subprocess.check_output(command, text=True, timeout=3 * PATIENCE)
        heights = [int(line.split()[-1]) for line in printed.splitlines()[1:]]
    async with t.Client(network.genesis, network.urls, min_height=max(heights)) as reader:
        assert (await reader.account(70)).account.balance(t.CASH) == before - 3
