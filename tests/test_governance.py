"""Quotas, suspension and recovery keys, as a member and a governor see them through the SDK."""

import re
import time
from dataclasses import replace

import pytest

import tallyrun as t
from devnet import Devnet, eventually
from tallyrun._hashing import digest
from worst_party import Party, entry

PARTY, MEMBER, OTHER = 50, t.SecretKey.development(50), t.SecretKey.development(60)
GOVERNOR = t.SecretKey(digest("development-governor", b""))
PAYMENT = t.Transfer(50, 60, t.CASH, 1)


@pytest.fixture
def client(tmp_path):
    with Devnet(tmp_path, "--validators", "1"), t.BlockingClient(t.Client.open(tmp_path)) as client:
        yield client


def send(client: t.BlockingClient, transaction: t.Transaction, key: t.SecretKey) -> str:
    """The outcome, or the code of the refusal."""
    verdict = client.submit(client.sign([transaction], [key]))
    return verdict.refusal.code if isinstance(verdict, t.Unknown) else verdict.outcomes[0]


def test_a_member_is_told_which_quota_it_has_used_up_and_another_notices_nothing(client):
    party = client.unverified("/v1/parties")[PARTY]
    quotas = replace(t.Quotas(**party["quotas"]), accounts=party["used"]["accounts"] + 1)
    assert send(client, t.Propose(t.SetQuotas(PARTY, quotas)), GOVERNOR) == "settled"
    assert send(client, t.OpenAccount(PARTY), MEMBER) == "settled"
    assert send(client, t.OpenAccount(PARTY), MEMBER) == "accounts_quota"

    no_bytes = t.SetQuotas(PARTY, replace(quotas, work_per_day=0))
    assert send(client, t.Propose(no_bytes), GOVERNOR) == "settled"
    assert send(client, PAYMENT, MEMBER) == "work_quota"
    assert send(client, t.OpenAccount(60), OTHER) == "settled"
    assert client.unverified("/v1/motions") == []


def test_a_suspended_member_replaces_its_key_with_its_recovery_key(client):
    network = bytes.fromhex(client.unverified("/v1/status")["network"])
    recovery, successor = t.SecretKey.generate(), t.SecretKey.generate()
    for use, answer in [(t.ForSigning, "bad_signature"), (t.ForRecovery, "settled")]:
        naming = t.SetRecoveryKey(PARTY, recovery.prove(network, use(PARTY)))
        assert send(client, naming, MEMBER) == answer

    assert send(client, t.Propose(t.Suspend(PARTY)), GOVERNOR) == "settled"
    assert send(client, PAYMENT, MEMBER) == "suspended"
    rotation = t.RotateKey(PARTY, successor.prove(network, t.ForSigning(PARTY)))
    assert send(client, rotation, recovery) == "settled"
    assert send(client, t.Propose(t.Reinstate(PARTY)), GOVERNOR) == "settled"
    assert send(client, PAYMENT, MEMBER) == "unknown_signer"
    assert send(client, PAYMENT, successor) == "settled"


def test_envelopes_that_expire_at_once_do_not_close_a_validator_to_the_others(distant_network):
    """Nobody pays for those, so they use up the credit of the lane that carries them."""
    waster, junk = Party(distant_network, MEMBER), [entry(t.Freeze(0))] * 8_000

    def waste() -> str:
        return waster.post(waster.seal(junk, lifetime_ms=40), 1, "wait=none")[1]

    eventually(lambda: re.search("party 50.* its share of this validator's credit", waste()))
    end = time.monotonic() + 3
    while time.monotonic() < end:
        waste()
    other = Party(distant_network, OTHER)
    payments = other.seal([entry(t.Transfer(60, 50, t.CASH, 1))] * 16_000)
    assert "certified" in other.post(payments, 1, "timeout_ms=10000")[1]
