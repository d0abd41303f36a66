"""One stranger can take only its share of a validator's memory and time, whatever it asks for.

The tests judge what the validator spent, which a busy machine does not inflate. With
``--full-size`` the attacks last longer, and a benchmark times an honest member under all at once.
"""

import asyncio
import itertools
import os
import time
from pathlib import Path

import pytest

import strangers
import tallyrun as t
from devnet import Devnet, eventually
from strangers import attacking

MAX_GROWTH_MIB = 512
LARGE_PAGE = "/v1/blocks?height=1&limit=1024"


@pytest.fixture
def seconds(full_size) -> int:
    return 30 if full_size else 3


@pytest.fixture
def lone(tmp_path):
    with Devnet(tmp_path, "--validators", "1") as network:
        yield network


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def spent(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def cores_used(pid: int, seconds: float) -> float:
    before, began = spent(pid), time.monotonic()
    time.sleep(seconds)
    return (spent(pid) - before) / (time.monotonic() - began)


def watch_memory(pids: list[int], idle: list[int], seconds: float) -> int:
    """The most that a validator grew. It gives up at the limit, to spare the machine."""
    end, growth = time.monotonic() + seconds, 0
    while time.monotonic() < end and growth < MAX_GROWTH_MIB:
        time.sleep(0.05)
        growth = max(peak_mib(pid) - before for pid, before in zip(pids, idle, strict=True))
    return growth


def make_history(network: Devnet, envelopes: int) -> None:
    member = [t.SecretKey.development(0)]
    with t.BlockingClient(t.Client.open(network.folder)) as client:
        for _ in range(envelopes):
            envelope = client.sign([t.Transfer(0, 1, 0, 1)] * 10_000, member)
            assert isinstance(client.submit(envelope), t.Certified)


@pytest.mark.parametrize(
    "attack",
    [(strangers.take_no_replies, "/v1/genesis"), (strangers.read_nothing,)],
    ids=lambda attack: attack[0].__name__,
)
def test_replies_that_nobody_takes_hold_little_memory(lone, seconds, attack):
    function, *arguments = attack
    idle = [peak_mib(lone.pids[0])]
    with attacking(function, lone.urls * 8, "127.0.0.2", *arguments):
        assert watch_memory(lone.pids, idle, seconds) < MAX_GROWTH_MIB
        assert lone.get(0, "/v1/status")["health"]["healthy"]


def test_cancelled_pages_take_a_share_of_a_core_and_leave_no_work_behind(lone, seconds):
    make_history(lone, 5)
    idle = cores_used(lone.pids[0], 0.5)
    with attacking(strangers.cancel, lone.urls, "127.0.0.3", LARGE_PAGE):
        assert cores_used(lone.pids[0], seconds) - idle < 0.7
    assert cores_used(lone.pids[0], 1) - idle < 0.3
    assert lone.get(0, "/v1/blocks?limit=1")


def execution_seconds(network: Devnet) -> float:
    page = network.text(0, "/metrics")
    return float(page.partition('cpu_seconds_total{thread="execute"} ')[2].split()[0])


def test_reads_of_a_huge_account_take_little_from_execution_and_refuse_nobody(lone, seconds):
    issuer, key = 101, [t.SecretKey.development(101)]
    with t.BlockingClient(t.Client.open(lone.folder)) as client:
        for first in range(0, 14_000, 2_000):
            symbols = [t.CreateAsset(issuer, f"J{first + nth}", 0) for nth in range(2_000)]
            assets = client.submit(client.sign(symbols, key)).result.created
            client.submit(client.sign([t.Issue(42, asset, 1) for asset in assets], key))
    with attacking(strangers.cancel, lone.urls * 8, "127.0.0.5", "/v1/accounts/42"):
        before, began = execution_seconds(lone), time.monotonic()
        while time.monotonic() - began < seconds:
            assert lone.get(0, "/v1/accounts/100")["state"]["id"] == 100
        share = (execution_seconds(lone) - before) / (time.monotonic() - began)
    print(f"the execution thread was busy for {share:.0%} of the time")
    assert share < 0.15


@pytest.mark.parametrize("attack", [strangers.forge, strangers.hold_forgeries])
def test_forgeries_with_many_signers_take_a_share_of_a_core(lone, seconds, attack):
    refused = {
        strangers.forge: 'tallyrun_refusals_total{code="bad_signature"}',
        strangers.hold_forgeries: 'tallyrun_holds_total{end="refused"}',
    }
    idle = cores_used(lone.pids[0], 0.5)
    with attacking(attack, lone.urls * 4, "127.0.0.4", lone.genesis):
        assert cores_used(lone.pids[0], seconds) - idle < 0.45
        # Holds are checked only once they are overdue, which a busy machine may put off.
        eventually(lambda: refused[attack] in lone.text(0, "/metrics"))
        assert cores_used(lone.pids[0], 2) - idle < 0.45


@pytest.mark.parametrize(
    ("hold", "refused"),
    [("false", 'refusals_total{code="bad_signature"}'), ("true", 'holds_total{end="refused"}')],
    ids=["submissions", "holds"],
)
def test_a_forged_group_is_checked_at_the_pace_of_its_address(lone, hold, refused):
    lone.kill(0)
    lone.start(0, api={"limits": {"address_cpu_ms_per_second": 80}})
    lone.wait_until_healthy(0)
    forgeries = strangers.forgeries(lone.genesis, [t.Transfer(0, 1, 0, 1)], signers=128)
    body = strangers.group(list(itertools.islice(forgeries, 256)))
    idle = cores_used(lone.pids[0], 0.5)
    stranger = strangers.Connection(lone.urls[0], "127.0.0.4", reply_window=1 << 20)
    before, began = spent(lone.pids[0]), time.monotonic()
    stranger.ask(f"/v1/submissions?hold={hold}&timeout_ms=60000", body)
    for _ in range(80):
        time.sleep(0.05)
        used = spent(lone.pids[0]) - before
        assert used < 0.35 + (0.1 + idle) * (time.monotonic() - began)
    eventually(lambda: refused in lone.text(0, "/metrics"))


async def honest_waits(network: Devnet, seconds: int) -> list[float]:
    """A member sends 20 envelopes a second, whatever became of the last."""

    async def wait(client: t.Client, due: float) -> float:
        await asyncio.sleep(due - time.monotonic())
        envelope = client.sign([t.Transfer(1, 2, 0, 1)] * 20, [t.SecretKey.development(1)])
        verdict = await client.submit(envelope, timeout=15)
        return time.monotonic() - due if isinstance(verdict, t.Certified) else float("inf")

    async with t.Client.open(network.folder, home=1) as client:
        start = time.monotonic()
        dues = [start + count / 20 for count in range(20 * seconds)]
        return await asyncio.gather(*(wait(client, due) for due in dues))


@pytest.mark.benchmark
@pytest.mark.parametrize("delays", ["continents", "none"])
@pytest.mark.parametrize("addresses", [1, 3])
def test_all_at_once_against_every_validator(tmp_path, seconds, delays, addresses):
    """Prints the honest member's wait. Only the limit on memory is asserted.

    Calm and attack take turns, because the wait also drifts with the order of the leaders.
    """
    first, second, third = (f"127.0.0.{2 + count % addresses}" for count in range(3))
    calm, attacked = [], []
    with Devnet(tmp_path, "--delays", delays) as network:
        make_history(network, 20)
        idle, urls = [peak_mib(pid) for pid in network.pids], network.urls
        for _ in range(3):
            calm += asyncio.run(honest_waits(network, seconds // 2))
            with (
                attacking(strangers.take_no_replies, urls * 8, first),
                attacking(strangers.cancel, urls, second, LARGE_PAGE),
                attacking(strangers.forge, urls * 8, third, network.genesis),
            ):
                attacked += asyncio.run(honest_waits(network, seconds // 2))
        growth = watch_memory(network.pids, idle, 0.1)
        print("\nviews given up:", network.get(1, "/v1/status")["given_up"])
    for name, waits in [("calm", sorted(calm)), ("attacked", sorted(attacked))]:
        p50, p99 = (waits[len(waits) * percent // 100] * 1e3 for percent in (50, 99))
        print(f"\n{delays}, {addresses} addresses, {name}: p50 {p50:.0f} ms, p99 {p99:.0f} ms")
    print(f"the validator that grew most: {growth} MiB")
    assert growth < MAX_GROWTH_MIB
