"""Checks answers against the genesis. It needs no network."""

import functools
from collections.abc import Sequence
from itertools import pairwise

from . import _bls, keys
from ._codec import U64, encode
from ._hashing import digest, tree_root
from .accounts import CertifiedAccount
from .envelope import id_of
from .errors import ForgeryError
from .genesis import Genesis
from .proofs import (
    Certified,
    CertifiedBlock,
    CertifiedNotice,
    Checkpoint,
    CheckpointProof,
    ExpiryStatement,
    StateCertificate,
)

_CHECKPOINT, _EXPIRED = b"\0", b"\1"
_REMEMBERED_CERTIFICATES = 1024
_OTHER_SUBJECT = "the answer is about something other than what was asked"
_OTHER_EPOCH = "it is from an epoch whose validators are not known here"
_OTHER_ROOT = "the proof does not lead to the certified root"


class Verifier:
    """Each method takes an answer and what was asked, and raises ``ForgeryError`` or nothing."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.max_faulty = (len(genesis.validators) - 1) // 3
        self._voting_keys = [
            _bls.possessed_key(validator.voting_key, validator.possession)
            for validator in genesis.validators
        ]
        # One certificate serves every answer at its height.
        self._check_certificate = functools.lru_cache(_REMEMBERED_CERTIFICATES)(self.certificate)

    def result(self, certified: Certified, envelope: bytes) -> None:
        _require(certified.result.envelope == envelope, _OTHER_SUBJECT)
        root = self._checkpoint(certified.proof).results_root
        _require(certified.path.root(certified.result.leaf) == root, _OTHER_ROOT)

    def account(self, read: CertifiedAccount, account: int, min_height: int = 0) -> None:
        _require(read.id == account and read.height >= min_height, _OTHER_SUBJECT)
        _require(read.state_root() == self._checkpoint(read.proof).state_root, _OTHER_ROOT)

    def ending(self, certified: CertifiedNotice, instruction: bytes) -> None:
        """``instruction`` is its id."""
        ids = (ending.instruction.id for ending in certified.notice.endings)
        _require(instruction in ids, _OTHER_SUBJECT)
        self._notice(certified)

    def notices(self, notices: Sequence[CertifiedNotice], member: int, first: int) -> None:
        """They must be the member's from the number ``first`` on, without a gap."""
        for number, certified in enumerate(notices, first):
            notice = certified.notice
            _require((notice.member, notice.number) == (member, number), _OTHER_SUBJECT)
            self._notice(certified)

    def blocks(self, blocks: Sequence[CertifiedBlock], height: int, index: int = 0) -> None:
        """The blocks must hold every transaction from ``height`` and ``index`` on."""
        for block in blocks:
            _require(block.height == height, _OTHER_SUBJECT)
            results, root = block.results, self._checkpoint(block.proof).results_root
            leaves = [it.leaf for it in results] + [it.leaf for it in block.notices]
            _require(tree_root(leaves) == root, _OTHER_ROOT)
            wanted = sum(result.first_index + len(result.outcomes) > index for result in results)
            _require(wanted <= len(block.envelope_bytes) <= len(results), "envelopes are missing")
            pairs = zip(reversed(block.envelope_bytes), reversed(results), strict=False)
            _require(all(id_of(sent) == result.envelope for sent, result in pairs), _OTHER_SUBJECT)
            height, index = height + 1, 0

    def expiry(self, statement: ExpiryStatement, envelope: bytes, expiry: int | None) -> None:
        """One validator's statement. It takes ``max_faulty + 1`` different ones."""
        _require(statement.epoch == self.genesis.epoch, _OTHER_EPOCH)
        _require((statement.envelope, statement.expiry) == (envelope, expiry), _OTHER_SUBJECT)
        _require(statement.validator < len(self._voting_keys), "there is no such validator")
        key = self.genesis.validators[statement.validator].identity_key
        signed = self._statement(_EXPIRED + envelope + encode(expiry, U64))
        _require(keys.verifies(key, signed, statement.signature), "the signature does not verify")

    def certificate(self, certificate: StateCertificate) -> None:
        _require(certificate.checkpoint.epoch == self.genesis.epoch, _OTHER_EPOCH)
        size, bits = len(self._voting_keys), int.from_bytes(certificate.signers, "little")
        known = len(certificate.signers) <= (size + 7) // 8 and not bits >> size
        _require(known, "there is no such validator")
        _require(bits.bit_count() >= size - self.max_faulty, "too few validators signed")
        signers = (key for validator, key in enumerate(self._voting_keys) if bits >> validator & 1)
        signed = self._statement(_CHECKPOINT + certificate.checkpoint.id)
        authentic = _bls.verifies(signers, signed, certificate.signature, _bls.SIGNATURE)
        _require(authentic, "the signature does not verify")

    def _notice(self, certified: CertifiedNotice) -> None:
        root = self._checkpoint(certified.proof).results_root
        _require(certified.path.root(certified.notice.leaf) == root, _OTHER_ROOT)

    def _checkpoint(self, proof: CheckpointProof) -> Checkpoint:
        chain = pairwise([*proof.links, proof.certificate.checkpoint])
        linked = all(later.previous == earlier.id for earlier, later in chain)
        _require(linked, "the checkpoints do not lead to the certified one")
        self._check_certificate(proof.certificate)
        return proof.checkpoint

    def _statement(self, statement: bytes) -> bytes:
        genesis = self.genesis
        return digest("statement", genesis.network + encode(genesis.epoch, U64) + statement)


def _require(condition: bool, otherwise: str) -> None:
    if not condition:
        raise ForgeryError(otherwise)
