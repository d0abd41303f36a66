"""A party's Ed25519 key."""

import os
import tomllib
from pathlib import Path
from typing import Protocol, Self

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from ._codec import U64, encode
from ._hashing import digest
from .errors import MalformedError
from .parties import KeyUse, ProvenKey

NAMESPACE = b"\x08tallyrun"


def verifies(key: bytes, signed: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(NAMESPACE + signed, signature)
    except BadSignatureError:
        return False
    return True


class Signer(Protocol):
    """Whatever can sign for a party: a ``SecretKey``, a ``Pkcs11Signer`` or a signing service."""

    @property
    def public(self) -> bytes: ...

    def sign(self, signed: bytes, /) -> bytes:
        """A plain Ed25519 signature on 41 bytes: the byte 8, ``tallyrun``, and this digest."""


def checked_signature(signer: Signer, signed: bytes) -> bytes:
    """A device that is set to another key or scheme is found out here, not by f+1 validators."""
    signature = signer.sign(signed)
    if not isinstance(signer, SecretKey) and not verifies(signer.public, signed, signature):
        raise MalformedError(f"the signature made for {signer.public.hex()} does not verify")
    return signature


def prove(signer: Signer, network: bytes, usage: KeyUse) -> ProvenKey:
    """Any signer's public key, with the proof of possession that the ledger asks of a new key."""
    signed = digest("possession", network + encode(usage, KeyUse) + signer.public)
    return ProvenKey(signer.public, checked_signature(signer, signed))


def sign_pass(signer: Signer, network: bytes, expiry: int, url: str) -> str:
    claim = signer.public + encode(expiry, U64) + digest("url", encode(url.rstrip("/"), str))
    return (claim + checked_signature(signer, digest("pass", network + claim))).hex()


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public = bytes(self._key.verify_key)

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a party's key file, which must be private to its owner."""
        file = Path(path)
        try:
            fields = tomllib.loads(file.read_text())
            key, purpose = cls(bytes.fromhex(fields["seed"])), fields["purpose"]
        except OSError as error:
            # A slip can put the key itself, or a PIN, in the place of its path.
            del error.filename
            error.strerror = f"cannot read the key file: {error.strerror}"
            raise
        except (ValueError, KeyError, TypeError):
            # The parser's own message could quote the secret.
            raise MalformedError(f"{file} is not a key file") from None
        if purpose != "party":
            raise MalformedError(f"{file} is not a party's key")
        if os.name == "posix" and file.stat().st_mode & 0o077 and not fields.get("development"):
            raise PermissionError(f"others have access to {file}; run `chmod 600 {file}`")
        return key

    @classmethod
    def development(cls, party: int) -> Self:
        """A party's key on a development network. Everybody knows it."""
        return cls(digest("development-party", encode(party, U64)))

    def sign(self, signed: bytes) -> bytes:
        """Signs a digest, such as an envelope's id."""
        return self._key.sign(NAMESPACE + signed).signature

    def prove(self, network: bytes, usage: KeyUse) -> ProvenKey:
        """The public key, with the proof of possession without which the ledger accepts none."""
        return prove(self, network, usage)

    def sign_pass(self, network: bytes, expiry: int, url: str = "") -> str:
        """The bearer token that lets its holder read as this party until ``expiry``.

        At the validator with this ``url`` it can also submit envelopes on this party's credit.
        """
        return sign_pass(self, network, expiry, url)
