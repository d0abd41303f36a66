"""The genesis: the one thing that a client takes on trust."""

import json
import os
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Self

from ._codec import U8, U16, U32, U64, Bytes32, Bytes96, encode
from ._hashing import digest
from .errors import MalformedError
from .parties import MandateLimits, Quotas, Role
from .reconfiguration import Parameters

_FIRST_PROTOCOL = 1


@dataclass(frozen=True)
class Validator:
    name: str
    identity_key: Bytes32
    voting_key: Bytes96
    possession: Bytes96


@dataclass(frozen=True)
class Governors:
    keys: tuple[Bytes32, ...]
    threshold: U16


@dataclass(frozen=True)
class Party:
    name: str
    role: Role
    key: Bytes32


@dataclass(frozen=True)
class Mandate:
    member: U64
    venue: U64
    limits: MandateLimits


@dataclass(frozen=True)
class Asset:
    symbol: str
    decimals: U8
    issuer: U64


@dataclass(frozen=True)
class FileOpening:
    digest: Bytes32


@dataclass(frozen=True)
class DevelopmentOpening:
    accounts: U64


@dataclass(frozen=True)
class Genesis:
    name: str
    time: U64
    epoch: U64
    parameters: Parameters
    validators: tuple[Validator, ...]
    governors: Governors
    quotas: Quotas
    parties: tuple[Party, ...]
    mandates: tuple[Mandate, ...]
    assets: tuple[Asset, ...]
    opening: FileOpening | DevelopmentOpening
    protocol: U32 = _FIRST_PROTOCOL
    """The protocol version of the first epoch."""

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        """Take this file from the ceremony, never from a validator that it is to check."""
        try:
            return cls.from_json(json.loads(Path(path).read_text()))
        except (ValueError, KeyError, TypeError) as error:
            raise MalformedError(f"{path} is not a genesis: {error!r}") from error

    @classmethod
    def from_json(cls, fields: dict[str, Any]) -> Self:
        unhex, governors, opening = bytes.fromhex, fields["governors"], fields["opening"]
        keys = ("identity_key", "voting_key", "possession")
        return cls(
            fields["name"],
            fields["time"],
            fields["epoch"],
            Parameters(**{name: int(value) for name, value in fields["parameters"].items()}),
            tuple(
                Validator(validator["name"], *(unhex(validator[key]) for key in keys))
                for validator in fields["validators"]
            ),
            Governors(tuple(map(unhex, governors["keys"])), governors["threshold"]),
            Quotas(**{name: int(value) for name, value in fields["quotas"].items()}),
            tuple(
                Party(party["name"], Role(party["role"]), unhex(party["key"]))
                for party in fields["parties"]
            ),
            tuple(map(_mandate, fields["mandates"])),
            tuple(Asset(**asset) for asset in fields["assets"]),
            FileOpening(unhex(opening["file"]["digest"]))
            if "file" in opening
            else DevelopmentOpening(**opening["development"]),
            fields.get("protocol", _FIRST_PROTOCOL),
        )

    @cached_property
    def network(self) -> bytes:
        """The network's id, which every signature in it covers."""
        return digest("genesis", bytes(self))

    def __bytes__(self) -> bytes:
        encoded = encode(self)
        if self.protocol == _FIRST_PROTOCOL:
            encoded = encoded.removesuffix(encode(_FIRST_PROTOCOL, U32))
        return encoded


def _mandate(fields: dict[str, Any]) -> Mandate:
    given = fields.get("limits", {}).items()
    limits = MandateLimits(**{name: int(limit) for name, limit in given if limit is not None})
    return Mandate(fields["member"], fields["venue"], limits)
