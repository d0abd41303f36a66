"""A key need not be in the process."""

from dataclasses import dataclass

import pytest

import tallyrun as t
from test_vectors import GENESIS


@dataclass
class Device:
    public: bytes
    key: t.SecretKey

    def sign(self, signed: bytes) -> bytes:
        return self.key.sign(signed)


def test_a_signer_is_asked_for_its_signature_and_a_wrong_one_is_caught():
    client, sweep = t.Client(GENESIS, ["http://unused"]), t.Sweep(1, 2, 0)
    key, other = t.SecretKey.development(0), t.SecretKey.development(1)
    envelope = client.sign([sweep], [Device(key.public, key)])
    assert envelope.signatures == (key.sign(envelope.id),)
    with pytest.raises(t.MalformedError):
        client.sign([sweep], [Device(key.public, other)])
