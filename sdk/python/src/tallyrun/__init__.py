"""Submit to a Tallyrun network and verify what it answers. Start with ``Client``."""

from .accounts import Account, CertifiedAccount, Holding
from .batcher import Batched, Batcher
from .blocking import BlockingClient
from .client import Client
from .envelope import Content, Entry, Envelope
from .errors import (
    DeadlineError,
    ForgeryError,
    MalformedError,
    Problem,
    RefusedError,
    TallyrunError,
)
from .genesis import Genesis
from .keys import SecretKey
from .proofs import Certified, CertifiedBlock, Executed, ExpiryStatement, Outcome
from .transactions import (
    CASH,
    AdmitParty,
    CreateAsset,
    Freeze,
    GrantMandate,
    Issue,
    OpenAccount,
    Redeem,
    RevokeMandate,
    Role,
    RotateKey,
    Sweep,
    Trade,
    Transaction,
    Transfer,
    Unfreeze,
)
from .verdicts import Expired, Refused, Unknown, Verdict
from .verifier import Verifier

__all__ = [
    "CASH",
    "Account",
    "AdmitParty",
    "Batched",
    "Batcher",
    "BlockingClient",
    "Certified",
    "CertifiedAccount",
    "CertifiedBlock",
    "Client",
    "Content",
    "CreateAsset",
    "DeadlineError",
    "Entry",
    "Envelope",
    "Executed",
    "Expired",
    "ExpiryStatement",
    "ForgeryError",
    "Freeze",
    "Genesis",
    "GrantMandate",
    "Holding",
    "Issue",
    "MalformedError",
    "OpenAccount",
    "Outcome",
    "Problem",
    "Redeem",
    "Refused",
    "RefusedError",
    "RevokeMandate",
    "Role",
    "RotateKey",
    "SecretKey",
    "Sweep",
    "TallyrunError",
    "Trade",
    "Transaction",
    "Transfer",
    "Unfreeze",
    "Unknown",
    "Verdict",
    "Verifier",
]
