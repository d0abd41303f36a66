"""A kind of transaction that only a later protocol version has, on a network of two releases.

The later release is the rehearsal's. Its made-up version adds a transfer of nothing.
"""

import json
import subprocess
import time
import urllib.error
import urllib.request

import pytest

import tallyrun as t
from devnet import BINARIES, PATIENCE, TALLYRUN, Devnet, eventually, old_release
from tallyrun.envelope import Content

NEXT = BINARIES / "tallyrun-next"
OLD, UPGRADED, SMUGGLER = 0, (1, 2), 3
MEMBER = t.SecretKey.development(0)
PAYER, OPENING_CASH = 100, 10**8
# As in the lab's `smuggler.rs`: whom its smuggled envelopes pay, and the true ones beside them.
FENCE, BESIDE = 200, (201, 202, 203)


def restart(network: Devnet, validator: int) -> None:
    network.kill(validator)
    network.start(validator, NEXT)
    network.wait_until_healthy(validator)


def read(network: Devnet, validator: int, path: str):
    """Asks again while the validator refuses, as it does for a moment at the end of an epoch."""

    def attempt():
        try:
            return network.get(validator, path)
        except urllib.error.HTTPError as refusal:
            with refusal:
                assert json.load(refusal)["retry_after_ms"] is not None

    return eventually(attempt)


def gain(network: Devnet, validator: int, account: int) -> int:
    holdings = read(network, validator, f"/v1/accounts/{account}")["state"]["account"]["holdings"]
    return int(holdings[0]["amount"]) - OPENING_CASH


def made_up(network: Devnet) -> dict:
    """An envelope in JSON that moves nothing, and then pays the fence 7."""
    quantities = (0, 7)
    entries = tuple(t.Entry("", False, t.Transfer(PAYER, FENCE, t.CASH, it)) for it in quantities)
    expiry = int(time.time() * 1e3) + 100_000
    content = Content(network.genesis.network, expiry, 1, (MEMBER.public,), entries)
    transfers = [{"from": PAYER, "to": FENCE, "asset": 0, "quantity": it} for it in quantities]
    return {
        "content": {
            "network": network.genesis.network.hex(),
            "expiry": expiry,
            "nonce": 1,
            "signers": [MEMBER.public.hex()],
            "entries": [
                {"reference": "", "linked": False, "transaction": {"transfer": transfer}}
                for transfer in transfers
            ],
        },
        "signatures": [MEMBER.sign(content.id).hex()],
    }


def post(network: Devnet, validator: int, envelope: dict, query: str = "") -> dict:
    """The fate, or the refusal."""
    url = f"{network.urls[validator]}/v1/envelopes?timeout_ms={PATIENCE}000{query}"
    headers = {"Content-Type": "application/json"}
    try:
        request = urllib.request.Request(url, json.dumps(envelope).encode(), headers)
        with urllib.request.urlopen(request, timeout=2 * PATIENCE) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        with refusal:
            return json.load(refusal)


def certified_height(network: Devnet, validator: int) -> int:
    return network.get(validator, "/v1/status")["certified"]


def payees(network: Devnet, validator: int, last_height: int) -> list[int]:
    """Those of all transfers in the history that the validator serves."""
    found, height = [], 1
    while height <= last_height:
        page = read(network, validator, f"/v1/blocks?height={height}")
        for block in page[: last_height + 1 - height]:
            entries = [it for each in block["envelopes"] for it in each["content"]["entries"]]
            transfers = [entry["transaction"].get("transfer") for entry in entries]
            found += [transfer["to"] for transfer in transfers if transfer]
            height += 1
    return found


@pytest.fixture
def network(tmp_path):
    with Devnet(tmp_path, "--accounts", "1000") as network:
        for validator in UPGRADED:
            restart(network, validator)
        network.kill(SMUGGLER)
        network.start_in_lab(SMUGGLER, "--liar", "smuggler", "--gang", str(SMUGGLER))
        yield network


def test_a_later_kind_is_malformed_for_every_release_until_the_raise_and_in_history_for_ever(
    network,
):
    # Two against two: if the releases differed on one envelope, nothing more would be certified.
    for validator in (OLD, *UPGRADED):
        eventually(lambda at=validator: min(gain(network, at, it) for it in BESIDE) >= 3)
        assert gain(network, validator, FENCE) == 0

    envelope = made_up(network)
    forged = envelope | {"signatures": ["01" * 64]}
    assert post(network, OLD, envelope)["code"] == "malformed"
    for sent, query in [(envelope, ""), (envelope, "&hold=true"), (forged, "")]:
        refusal = post(network, UPGRADED[0], sent, query)
        assert refusal["code"] == "malformed" and "needs protocol version 4" in refusal["message"]
        assert refusal["retry_after_ms"], "the raise lifts it"

    for validator in (SMUGGLER, OLD):
        restart(network, validator)
    eventually(
        lambda: (network.get(OLD, "/v1/status")["next_protocol"] or {}).get("not_ready") == []
    )
    # What the smuggler had sealed must commit first, or the raise would make it good.
    with t.BlockingClient(t.Client(network.genesis, [network.urls[SMUGGLER]])) as client:
        client.submit(client.sign([t.Transfer(PAYER, 300, t.CASH, 1)], [MEMBER]), timeout=PATIENCE)
    last_old_height = certified_height(network, SMUGGLER)
    govern = [TALLYRUN, "govern", "raise-protocol", "4", "--network", network.folder]
    subprocess.run(govern, check=True)
    eventually(lambda: network.get(UPGRADED[0], "/v1/status")["protocol"] == 4)

    result = eventually(lambda: post(network, UPGRADED[0], envelope).get("certified"))["result"]
    assert result["outcomes"] == ["settled", "settled"]
    for validator in range(4):
        eventually(lambda at=validator: gain(network, at, FENCE) == 7)

    # The old blocks come to the same when they are replayed at a start, served, and audited.
    restart(network, OLD)
    assert gain(network, OLD, FENCE) == 7
    served = payees(network, OLD, last_old_height)
    assert FENCE not in served
    assert [served.count(it) for it in BESIDE] == [gain(network, OLD, it) for it in BESIDE]
    network.kill(OLD)
    config = network.folder / f"validator-{OLD}/config.toml"
    audit = subprocess.run([NEXT, "audit", "--json", "--config", config], capture_output=True)
    assert audit.returncode == 0, audit.stderr
    assert json.loads(audit.stdout)["certified"] > last_old_height


def test_under_protocol_1_the_first_release_comes_to_the_same_of_each_kind_that_2_adds(tmp_path):
    old = old_release("0.3.0")
    with Devnet(tmp_path, "--accounts", "1000", "--protocol", "1") as network:
        network.kill(SMUGGLER)
        network.start_in_lab(SMUGGLER, "--liar", "smuggler", "--gang", str(SMUGGLER))
        # By then each of the five kinds has come in each of the three sorts.
        eventually(lambda: min(gain(network, OLD, it) for it in BESIDE) >= 5)
        assert gain(network, OLD, FENCE) == 0
        height = certified_height(network, OLD)
        eventually(lambda: certified_height(network, OLD) > height + 20)
    # Without the settings that it does not know.
    config = tmp_path / f"validator-{OLD}/config.toml"
    config.write_text(config.read_text().partition("start_wait_ms")[0])
    audit = subprocess.check_output([old, "audit", "--json", "--config", config])
    assert json.loads(audit)["certified"] >= height


def test_under_protocol_2_release_0_4_1_comes_to_the_same_of_each_kind_that_3_adds(tmp_path):
    old = old_release("0.4.1")
    with Devnet(tmp_path, "--accounts", "1000", "--protocol", "2") as network:
        network.kill(OLD)
        network.start(OLD, old)
        network.wait_until_healthy(OLD)
        network.kill(SMUGGLER)
        network.start_in_lab(SMUGGLER, "--liar", "smuggler", "--gang", str(SMUGGLER))
        # By then each of the eleven kinds has come in each of the three sorts.
        for validator in (OLD, *UPGRADED):
            eventually(lambda at=validator: min(gain(network, at, it) for it in BESIDE) >= 11)
            assert gain(network, validator, FENCE) == 0
        assert network.get(OLD, "/v1/status")["health"]["healthy"]
