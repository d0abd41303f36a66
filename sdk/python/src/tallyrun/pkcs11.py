"""A party's key that stays in a hardware security module."""

import json
import mmap
import os
from concurrent.futures import Future
from typing import Any, Self

from . import _native
from ._bridge import unwrap
from .errors import SignerError
from .keys import NAMESPACE, prove, sign_pass
from .parties import KeyUse, ProvenKey

_TOKEN = 1
_WRONG_PIN = "the PIN is incorrect"
_TIMED_OUT = "has not answered within"


class Pkcs11Signer:
    """An Ed25519 key in any PKCS#11 token that has ``CKM_EDDSA``.

    The URI is that of the command line's ``--key``, such as ``pkcs11:token=broker;object=desk``.
    Whatever goes wrong with the token raises ``SignerError``, and so does a call that passes the
    URI's ``timeout``. Threads can share one. A forked process logs in anew when it first signs.
    """

    def __init__(self, uri: str) -> None:
        self._uri: str | None = uri
        # By process, since a session's thread does not survive a fork.
        self._sessions: dict[int, Future[tuple[_native.Bridge, bytes]]] = {}
        # Shared with all forks, because a token locks after a few wrong PINs.
        self._pin_was_refused = mmap.mmap(-1, 1)
        _, self.public = self._session()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the session."""
        self._uri = None
        session = self._sessions.get(os.getpid())
        if session and not session.exception():
            bridge, _ = session.result()
            _request(bridge, "release", id=_TOKEN)

    def sign(self, signed: bytes) -> bytes:
        """Signs a digest, such as an envelope's id."""
        message = (NAMESPACE + signed).hex()
        bridge, _ = self._session()
        return self._ask_token(bridge, "sign_in_token", token=_TOKEN, message=message)

    def prove(self, network: bytes, usage: KeyUse) -> ProvenKey:
        """As ``SecretKey.prove``."""
        return prove(self, network, usage)

    def sign_pass(self, network: bytes, expiry: int, url: str = "") -> str:
        """As ``SecretKey.sign_pass``."""
        return sign_pass(self, network, expiry, url)

    def _session(self) -> tuple[_native.Bridge, bytes]:
        """Threads share one attempt to open it. After a known failure, a later call tries again."""
        new: Future[tuple[_native.Bridge, bytes]] = Future()
        session = self._sessions.setdefault(os.getpid(), new)
        if session is new:
            try:
                new.set_result(self._open())
            except BaseException as error:
                # A login that has timed out may yet be refused, unheard.
                if _TIMED_OUT not in str(error):
                    del self._sessions[os.getpid()]
                new.set_exception(error)
                raise
        return session.result()

    def _open(self) -> tuple[_native.Bridge, bytes]:
        if self._uri is None:
            raise SignerError("the signer is closed")
        if self._pin_was_refused[0]:
            raise SignerError(f"{_WRONG_PIN}, and is not tried again; make a new signer")
        bridge = _native.Bridge()
        return bridge, self._ask_token(bridge, "open_token", id=_TOKEN, location=self._uri)

    def _ask_token(self, bridge: _native.Bridge, name: str, **fields: object) -> bytes:
        try:
            return bytes.fromhex(_request(bridge, name, **fields))
        except SignerError as error:
            if _WRONG_PIN in str(error):
                self._pin_was_refused[0] = 1
            raise


def _request(bridge: _native.Bridge, name: str, **fields: object) -> Any:
    return unwrap(bridge.call_without_gil(json.dumps({name: fields})))
