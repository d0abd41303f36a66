"""How the next epoch is made to differ from this one."""

from dataclasses import dataclass

from ._codec import U16, U32, U64, Bytes32, Bytes64, Bytes96


@dataclass(frozen=True)
class Parameters:
    horizon_ms: U64
    max_skew_ms: U64
    max_block_work: U64
    max_lane_work: U64
    max_uncertified_work: U64


@dataclass(frozen=True)
class Credentials:
    """A validator's public keys with their proofs, as ``tallyrun keys credentials`` prints them."""

    identity_key: Bytes32
    identity_proof: Bytes64
    voting_key: Bytes96
    possession: Bytes96
    address: str | None


@dataclass(frozen=True)
class AdmitObserver:
    name: str
    credentials: Credentials


@dataclass(frozen=True)
class ChangeValidators:
    """The observers in ``add`` become validators, and the validators in ``remove`` observers."""

    add: tuple[U16, ...]
    remove: tuple[U16, ...]


@dataclass(frozen=True)
class Expel:
    validator: U16


@dataclass(frozen=True)
class SetParameters:
    parameters: Parameters


@dataclass(frozen=True)
class RaiseProtocol:
    protocol: U32


@dataclass(frozen=True)
class SetClock:
    """From the next epoch on, everybody adds this to its clock."""

    ahead_ms: U64


@dataclass(frozen=True)
class ChangeValidatorsLoweringF:
    """As ``ChangeValidators``, but f may fall as far as ``least_f``."""

    add: tuple[U16, ...]
    remove: tuple[U16, ...]
    least_f: U16


@dataclass(frozen=True)
class ExpelLoweringF:
    """As ``Expel``, but f may fall as far as ``least_f``."""

    validator: U16
    least_f: U16


Reconfiguration = (
    AdmitObserver
    | ChangeValidators
    | Expel
    | SetParameters
    | RaiseProtocol
    | SetClock
    | ChangeValidatorsLoweringF
    | ExpelLoweringF
)
