"""BLAKE3 for a named purpose, and Merkle trees with four children to a node."""

from collections.abc import Sequence
from dataclasses import dataclass

from blake3 import blake3

from ._codec import U64, Bytes32

ZERO = bytes(32)
_NODE_KEY = b"tallyrun/merkle-node............"


def plain(data: bytes) -> bytes:
    return blake3(data).digest()


def digest(purpose: str, data: bytes) -> bytes:
    return plain(b"tallyrun/" + purpose.encode() + b"\0" + data)


def _node(children: Sequence[bytes]) -> bytes:
    return blake3(b"".join(children).ljust(128, b"\0"), key=_NODE_KEY).digest()


def tree_root(leaves: Sequence[bytes]) -> bytes:
    while len(leaves) > 1:
        leaves = [_node(leaves[at : at + 4]) for at in range(0, len(leaves), 4)]
    return leaves[0] if leaves else ZERO


@dataclass(frozen=True)
class Siblings:
    first: Bytes32
    second: Bytes32
    third: Bytes32


@dataclass(frozen=True)
class Path:
    index: U64
    levels: tuple[Siblings, ...]

    def root(self, leaf: bytes) -> bytes | None:
        """The root of a tree with ``leaf`` at this place, unless the path is too short."""
        node, index = leaf, self.index
        for level in self.levels:
            children = [level.first, level.second, level.third]
            children.insert(index % 4, node)
            node, index = _node(children), index // 4
        return node if index == 0 else None
