"""Shows that copies of honest members' envelopes do not close an honest lane.

Eight members submit to validator 0. A liar, which as a validator sees their batches before they
commit, hands each envelope to validator 1 as well. Nobody pays for those copies. A ninth member,
which uses validator 1, is measured before and after. See journal/quotas.md.

Run it with the SDK installed, after `cargo build --release`: `python tests/copying_liar.py`.
With `--no-copies` the same members send the same load, and there is no liar.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tallyrun as t
from devnet import Devnet
from tallyrun._codec import encode
from worst_party import Party, entry

MEMBERS, BYSTANDER, PAYEE, PROBES = range(20, 28), 61, 50, 30


def probe(network: Devnet, when: str) -> None:
    bystander = Party(network, t.SecretKey.development(BYSTANDER))
    payments = [entry(t.Transfer(BYSTANDER, PAYEE, t.CASH, 1))] * 100

    def is_certified(nth: int) -> bool:
        time.sleep(nth / 10)
        return '"certified":' in bystander.post(bystander.seal(payments), 1, "timeout_ms=5000")[1]

    with ThreadPoolExecutor(PROBES) as pool:
        certified = sum(pool.map(is_certified, range(PROBES)))
    print(f"{when}: {certified} of {PROBES} envelopes were certified within 5 s")


def trade(network: Devnet, member: int, copied: bool) -> None:
    party = Party(network, t.SecretKey.development(member))
    payments = [encode(t.Entry("r" * 35, False, t.Transfer(member, PAYEE, t.CASH, 1)))] * 2_500
    time.sleep(member / 40)
    for _ in range(25):
        envelope = party.seal(payments)
        party.post(envelope, 0, "wait=none")
        time.sleep(0.15)
        if copied:
            party.post(envelope, 1, "wait=none")
        time.sleep(0.5)


def main(network: Devnet, copied: bool) -> None:
    probe(network, "before")
    with ThreadPoolExecutor(len(MEMBERS)) as pool:
        list(pool.map(lambda member: trade(network, member, copied), MEMBERS))
    probe(network, "after")
    time.sleep(15)
    probe(network, "15 s later")


if __name__ == "__main__":
    options = ("--delays", "continents-half")
    with tempfile.TemporaryDirectory() as folder, Devnet(Path(folder), *options) as devnet:
        main(devnet, copied="--no-copies" not in sys.argv)
