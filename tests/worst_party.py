"""Compares what one member can cost a validator within its quotas with docs/operate/operating.md.

Run it with the SDK installed, after `cargo build --release`: `python tests/worst_party.py`.
It takes minutes and 4 GB of disk, and fails if a validator grows by more than the manual says.
"""

import random
import re
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice
from pathlib import Path

import tallyrun as t
from devnet import PATIENCE, Devnet, eventually
from tallyrun._codec import U64, encode
from tallyrun._hashing import digest

MIB = 1 << 20
MEMBER = 7
MARKET_ACCOUNT = 7
OPENING_ACCOUNTS = 1_000
QUOTAS = t.Quotas(
    accounts=1_000_000,
    holdings=4_000_000,
    assets=0,
    instructions=1_000_000,
    work_per_day=512 * MIB,
)

# The manual's figures. Within one run, its trickle of unpaid bytes is about the first credits.
ACCOUNT_BYTES, HOLDING_BYTES, INSTRUCTION_BYTES, ID_BYTES, DISK_PER_BYTE = 150, 200, 500, 64, 2
HOLDINGS_IN_A_BLOCK, COPIES_PER_BYTE, FIRST_CREDITS = 524_288, 2, 32 * MIB


class Party:
    """Builds envelopes from entries that are already encoded, which is much faster than the SDK."""

    def __init__(self, network: Devnet, key: t.SecretKey) -> None:
        self.network, self.key, self.envelopes = network, key, 0

    def seal(self, entries: Sequence[bytes], lifetime_ms: int = 110_000) -> bytes:
        expiry, nonce = int(time.time() * 1e3) + lifetime_ms, random.getrandbits(56)
        head = self.network.genesis.network + encode(expiry, U64)
        signers = b"\1" + self.key.public
        body = encode(nonce, U64) + signers + encode(len(entries), U64) + b"".join(entries)
        self.envelopes += 1
        return head + body + b"\1" + self.key.sign(digest("envelope", head + digest("body", body)))

    def post(self, envelope: bytes, validator: int, query: str) -> tuple[int, str]:
        url = f"{self.network.urls[validator]}/v1/envelopes?{query}"
        headers = {"Content-Type": "application/octet-stream"}
        try:
            request = urllib.request.Request(url, envelope, headers)
            with urllib.request.urlopen(request, timeout=PATIENCE) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()

    def send(self, envelope: bytes, validator: int = 0) -> str:
        """The answer, or the refusal if that is final."""
        while True:
            status, answer = self.post(envelope, validator, "timeout_ms=50000")
            if status not in (429, 503):
                return answer
            time.sleep(0.05)

    def flood(self, entries: Iterable[bytes], per_envelope: int, until: str) -> None:
        """Sends a few envelopes at a time until an answer names the quota."""
        entries = iter(entries)
        with ThreadPoolExecutor(8) as pool:
            while True:
                envelopes = [self.seal(list(islice(entries, per_envelope))) for _ in range(8)]
                if any(until in answer for answer in list(pool.map(self.send, envelopes))):
                    return


def entry(transaction: t.Transaction) -> bytes:
    return encode(t.Entry("", False, transaction))


def forever(transaction: t.Transaction) -> Iterable[bytes]:
    encoded = entry(transaction)
    return iter(lambda: encoded, None)


def deep_portfolios() -> Iterable[bytes]:
    """One security more than a page holds, with ids that share their first branch in the trie."""
    head = entry(t.Transfer(MARKET_ACCOUNT, 0, 0, 1))[:-3]
    tails = [encode(1 + 8 * nth, U64) + b"\1" for nth in range(21)]
    for account in range(OPENING_ACCOUNTS, OPENING_ACCOUNTS + QUOTAS.accounts):
        to = head + encode(account, U64)
        yield from (to + tail for tail in tails)


def unmatched_instructions() -> Iterable[bytes]:
    """Each has a trade id of the greatest length, and stays pending for a day."""
    trade, until = "x" * 52, int(time.time() * 1e3) + 86_400_000
    own = t.Instruction(MEMBER, t.Side.DELIVER, MARKET_ACCOUNT, 8, 1, 1, 1, trade, until)
    head, _, tail = entry(own).partition(trade.encode())
    return (head + b"%052d" % number + tail for number in count())


def measure(network: Devnet) -> tuple[int, int, int]:
    """Validator 1's memory, its history on disk, and the bytes that nobody paid for."""
    height = network.get(0, "/v1/status")["executed"]
    eventually(lambda: network.get(1, "/v1/status")["certified"] > height + 20)
    page, data = network.text(1, "/metrics"), network.folder / "validator-1/data"
    memory = re.search(r"^tallyrun_resident_memory_bytes (\d+)", page, re.M)[1]
    unpaid = re.findall(r"^tallyrun_unpaid_work_total\S* (\d+)", page, re.M)
    files = (file for name in ("chain", "results") for file in (data / name).rglob("*"))
    return int(memory), sum(file.stat().st_blocks * 512 for file in files), sum(map(int, unpaid))


def main(network: Devnet) -> bool:
    member = Party(network, t.SecretKey.development(MEMBER))
    governor = Party(network, t.SecretKey(digest("development-governor", b"")))
    decision = t.SetQuotas(MEMBER, QUOTAS)
    assert "settled" in governor.send(governor.seal([entry(t.Propose(decision))]))
    first = measure(network)

    def report(phase: str) -> tuple[int, int, dict]:
        used = network.get(0, "/v1/parties")[MEMBER]["used"]
        memory, disk, unpaid = (
            now - then for now, then in zip(measure(network), first, strict=True)
        )
        print(f"{phase}: memory +{memory // MIB} MiB, disk +{disk // MIB} MiB,", end=" ")
        print(f"{unpaid // MIB} MiB unpaid, {used}", flush=True)
        return memory, disk, used

    member.flood(forever(t.OpenAccount(MEMBER)), 8_000, until="accounts_quota")
    report("accounts")
    member.flood(deep_portfolios(), 8_000, until="holdings_quota")
    report("holdings")
    member.flood(unmatched_instructions(), 3_000, until="instructions_quota")
    report("instructions")
    with ThreadPoolExecutor(64) as pool:
        smallest = [entry(t.Freeze(0))]
        list(pool.map(lambda _: member.send(member.seal(smallest)), range(30_000)))
    report("small envelopes")
    with ThreadPoolExecutor(len(network.urls)) as pool:
        # Of all transactions these have the most results for their bytes.
        #
        # Every validator gets a copy, which it takes for as long as the member has credit there.
        failing, answers = [entry(t.Freeze(0))] * 8_000, [""]
        while not all("work_quota" in answer for answer in answers):
            envelopes = [member.seal(failing)] * len(network.urls)
            answers = list(pool.map(member.send, envelopes, range(len(network.urls))))
    memory, disk, _ = report("work, with a copy to every validator")

    most_memory = (
        QUOTAS.accounts * ACCOUNT_BYTES
        + (QUOTAS.holdings + HOLDINGS_IN_A_BLOCK) * HOLDING_BYTES
        + QUOTAS.instructions * INSTRUCTION_BYTES
        + member.envelopes * ID_BYTES
    )
    most_disk = QUOTAS.work_per_day * (DISK_PER_BYTE + COPIES_PER_BYTE) + FIRST_CREDITS
    print(f"the manual allows memory +{most_memory // MIB} MiB, disk +{int(most_disk) // MIB} MiB")
    return memory <= most_memory and disk <= most_disk


if __name__ == "__main__":
    options = ("--accounts", str(OPENING_ACCOUNTS))
    with tempfile.TemporaryDirectory() as folder, Devnet(Path(folder), *options) as devnet:
        sys.exit(not main(devnet))
