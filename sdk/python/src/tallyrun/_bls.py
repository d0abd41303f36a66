"""Verifies BLS12-381 signatures in G1 by keys in G2."""

from collections.abc import Iterable

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .errors import MalformedError

SIGNATURE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def parse_key(compressed: bytes) -> G2Point:
    try:
        return G2Point.from_compressed_bytes(compressed)
    except ValueError as error:
        raise MalformedError("a voting key is not a point of G2") from error


def possessed_key(compressed: bytes, holder: bytes, possession: bytes) -> G2Point:
    """Without the proof of possession, one key could be chosen to cancel the others in a sum."""
    key = parse_key(compressed)
    if not verifies([key], compressed + holder, possession, POSSESSION):
        raise MalformedError("a voting key's proof of possession does not verify")
    return key


def verifies(keys: Iterable[G2Point], message: bytes, signature: bytes, domain: bytes) -> bool:
    try:
        point = G1Point.from_xy_bytes_be(signature)
    except ValueError:
        return False
    key = sum(keys, G2Point.identity())
    if key == G2Point.identity() or not point.is_in_subgroup():
        return False
    return GT.pairing_check([point, G1Point.hash_to_curve(message, domain)], [-G2Point(), key])
