"""What somebody can sign who has the keys that a development network's first epoch had.

Each forgery takes a true checkpoint, and gives a proof of one that never was. The roots stay, so
the rest of the true answer still fits, and only the proof can give the lie away.
"""

import hmac
import time
from dataclasses import replace
from hashlib import sha256

from py_arkworks_bls12381 import G1Point, Scalar

import tallyrun as t
from tallyrun import _bls
from tallyrun._codec import U16, U64, encode
from tallyrun._hashing import digest
from tallyrun.epochs import SeatStatus
from tallyrun.proofs import Checkpoint, CheckpointProof, ExpiryStatement, StateCertificate

_GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
_QUORUM = range(3)


class RetiredQuorum:
    def __init__(self, genesis: t.Genesis, change: t.EpochChange) -> None:
        """``change`` is the true end of the first epoch."""
        self._genesis, self._change = genesis, change
        self._end = change.certificate.checkpoint

    def signed_at_its_own_height(self, true: Checkpoint) -> CheckpointProof:
        return CheckpointProof((), self._certify(replace(true, epoch=0, time=true.time - 1)))

    def signed_at_an_old_height(self, true: Checkpoint) -> CheckpointProof:
        return CheckpointProof((), self._certify(self._in_the_old_epoch(true)))

    def signed_with_the_time_of_today(self, true: Checkpoint) -> CheckpointProof:
        old = replace(self._in_the_old_epoch(true), time=time.time_ns() // 1_000_000)
        return CheckpointProof((), self._certify(old))

    def signed_at_a_far_height(self, true: Checkpoint) -> CheckpointProof:
        return CheckpointProof((), self._certify(replace(true, epoch=0, height=10**15)))

    def linked_from_the_first_height(self, true: Checkpoint) -> CheckpointProof:
        invented = replace(true, time=true.time - 1)
        first = replace(self._end, height=1, time=self._genesis.time, ending=False, next_epoch=None)
        return CheckpointProof((invented,), self._certify(_after(invented, first)))

    def linked_to_a_far_height(self, true: Checkpoint) -> CheckpointProof:
        return self.linked_from_the_first_height(replace(true, height=10**15, epoch=1))

    def linked_to_a_false_close(self, true: Checkpoint) -> CheckpointProof:
        """All is in order, but that the closing checkpoint is not the one that the reader has."""
        links = [self._in_the_old_epoch(true)]
        for height in range(links[0].height + 1, self._end.height):
            links.append(_after(links[-1], replace(links[0], height=height)))
        return CheckpointProof(tuple(links), self._certify(_after(links[-1], self._end)))

    def spliced_onto_the_true_close(self, true: Checkpoint) -> CheckpointProof:
        return replace(self.linked_to_a_false_close(true), certificate=self._change.certificate)

    def signed_in_a_false_epoch(self, true: Checkpoint) -> CheckpointProof:
        """It holds for whoever believes the ``false_changes``."""
        invented = replace(true, epoch=2, time=true.time - 1)
        return CheckpointProof((), self._certify(invented, signers=range(1)))

    def false_changes(self) -> tuple[t.EpochChange, ...]:
        """The first hands the network to one validator, and by the second that one goes on."""
        first, *others = self._change.next.seats
        seats = (first, *(replace(seat, status=SeatStatus.OBSERVING) for seat in others))
        changes, opened_by = [], bytes(32)
        for epoch, signers in enumerate([_QUORUM, range(1)]):
            record = replace(self._change.next, epoch=epoch + 1, seats=seats)
            last = replace(self._end, height=epoch + 1, epoch=epoch, next_epoch=record.id)
            last = replace(last, opened_by=opened_by)
            changes.append(t.EpochChange(self._certify(last, signers), record))
            opened_by = last.id
        return tuple(changes)

    def statement_of_expiry(self, validator: int, envelope: bytes, expiry: int) -> ExpiryStatement:
        return statement_of_expiry(self._genesis, validator, envelope, expiry)

    def _in_the_old_epoch(self, true: Checkpoint) -> Checkpoint:
        height, time = min(true.height, self._end.height - 1), min(true.time, self._end.time) - 1
        return replace(true, epoch=0, height=height, time=time, ending=False, next_epoch=None)

    def _certify(self, checkpoint: Checkpoint, signers: range = _QUORUM) -> StateCertificate:
        return certify(self._genesis, checkpoint, signers)


def certify(genesis: t.Genesis, checkpoint: Checkpoint, signers: range) -> StateCertificate:
    secret = (sum(map(_voting_secret, signers)) % _GROUP_ORDER).to_bytes(32, "big")
    signed = _statement(genesis, checkpoint.epoch, b"\0" + checkpoint.id)
    signature = G1Point.hash_to_curve(signed, _bls.SIGNATURE) * Scalar.from_be_bytes(secret)
    bits = sum(1 << signer for signer in signers).to_bytes(max(signers) // 8 + 1, "little")
    return StateCertificate(checkpoint, bits, bytes(signature.to_xy_bytes_be()))


def statement_of_expiry(
    genesis: t.Genesis, validator: int, envelope: bytes, expiry: int
) -> ExpiryStatement:
    key = t.SecretKey(digest("identity-key", _seed(validator)))
    signature = key.sign(_statement(genesis, 0, b"\1" + envelope + encode(expiry, U64)))
    return ExpiryStatement(0, validator, envelope, expiry, signature)


def _statement(genesis: t.Genesis, epoch: int, statement: bytes) -> bytes:
    return digest("statement", genesis.network + encode(epoch, U64) + statement)


def _after(earlier: Checkpoint, later: Checkpoint) -> Checkpoint:
    return replace(later, previous=earlier.id, skip=earlier.id)


def _seed(validator: int) -> bytes:
    return digest("development-validator", encode(validator, U16))


def _voting_secret(validator: int) -> int:
    """KeyGen of the draft on BLS signatures."""
    salt = sha256(b"BLS-SIG-KEYGEN-SALT-").digest()
    key = hmac.digest(salt, digest("voting-key", _seed(validator)) + b"\0", "sha256")
    first = hmac.digest(key, b"\0\x30\1", "sha256")
    second = hmac.digest(key, first + b"\0\x30\2", "sha256")
    return int.from_bytes((first + second)[:48], "big") % _GROUP_ORDER
