"""A party's key that stays in a hardware security module."""

import json
from typing import Any, Self

from . import _native
from ._bridge import unwrap
from .keys import NAMESPACE, prove, sign_pass
from .parties import KeyUse, ProvenKey

_TOKEN = 1


class Pkcs11Signer:
    """An Ed25519 key in any PKCS#11 token that has ``CKM_EDDSA``.

    The URI is that of the command line's ``--key``, such as ``pkcs11:token=broker;object=desk``.
    Whatever goes wrong with the token raises ``SignerError``, and so does a call that passes the
    URI's ``timeout``. Threads can share one. A process that forks opens its own afterwards.
    """

    def __init__(self, uri: str) -> None:
        self._native = _native.Bridge()
        self.public = bytes.fromhex(self._request("open_token", id=_TOKEN, location=uri))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the session."""
        self._request("release", id=_TOKEN)

    def sign(self, signed: bytes) -> bytes:
        """Signs a digest, such as an envelope's id."""
        message = (NAMESPACE + signed).hex()
        return bytes.fromhex(self._request("sign_in_token", token=_TOKEN, message=message))

    def prove(self, network: bytes, usage: KeyUse) -> ProvenKey:
        """As ``SecretKey.prove``."""
        return prove(self, network, usage)

    def sign_pass(self, network: bytes, expiry: int, url: str = "") -> str:
        """As ``SecretKey.sign_pass``."""
        return sign_pass(self, network, expiry, url)

    def _request(self, name: str, **fields: object) -> Any:
        return unwrap(self._native.call_without_gil(json.dumps({name: fields})))
