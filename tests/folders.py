"""What the tests of a member's folder of messages share."""

import contextlib
import dataclasses
import json
from pathlib import Path

import iso
import tallyrun as t
from desk import Desk
from iso import NEXT_WEEK, Office


def offices(desk: Desk, *members: int) -> list[Office]:
    """Each has a new and empty account."""
    return [Office(desk, *ids) for ids in zip(members, desk.empty_accounts(*members), strict=True)]


def sell(
    seller: Office,
    buyer: Office,
    reference: str,
    quantity: int = 10,
    cash: int = 90,
    link: str = "",
    **options: str,
) -> None:
    links = f"<Lnkgs><Ref><SctiesSttlmTxId>{link}</SctiesSttlmTxId></Ref></Lnkgs>" if link else ""
    options = {"day": NEXT_WEEK, **options}
    changes = {"<TradDtls>": f"{links}<TradDtls>"}
    seller.instruct(reference, "DELI", buyer, quantity, cash, changes=changes, **options)


def pending(office: Office) -> list[str]:
    return sorted(it.reference for it in office.desk.client.pending_sides(office.member))


def freeze(office: Office, is_frozen: bool = True) -> None:
    office.desk.send([(t.Freeze if is_frozen else t.Unfreeze)(office.account)], office.member)


def match(side: t.PendingSide, buyer: Office) -> bytes:
    """The buyer instructs a pending sale by hand. Returns the id of the obligation."""
    seller = side.instruction.member
    terms = {"member": buyer.member, "account": buyer.account, "counterparty": seller}
    purchase = dataclasses.replace(side.instruction, side=t.Side.RECEIVE, **terms)
    buyer.desk.send([t.DatedInstruction(purchase, side.dated)], buyer.member)
    return t.Obligation.id_of_trade((seller, buyer.member), purchase.trade)


def marks(office: Office) -> dict[bytes, t.Mark]:
    """The member's own, by obligation."""
    sides = ((it.id, side) for it in office.desk.owed(office.member) for side in (it.low, it.high))
    return {id: side.mark for id, side in sides if side.member == office.member}


def the_note(office: Office) -> Path | None:
    """What its runs have kept under the user's home."""
    for path in office.desk.network.folder.glob("tallyrun/*.folder"):
        with contextlib.suppress(FileNotFoundError):
            if path.read_text().startswith(f"{office.inbox.resolve()}\n"):
                return path
    return None


def lose_the_note(office: Office) -> None:
    """As on a new machine."""
    if path := the_note(office):
        path.unlink()


def signed(journal: Path) -> list[t.Entry]:
    """All rows of all envelopes that it has recorded."""
    lines = journal.read_text().split("\n")[:-1] if journal.exists() else []
    texts = (json.loads(line)["signed"] for line in lines if line.startswith('{"signed"'))
    envelopes = (t.Envelope.parse(bytes.fromhex(it)) for it in texts)
    return [entry for envelope in envelopes for entry in envelope.content.entries]


def rejected(office: Office) -> set[tuple[str, str]]:
    """The kind and the `TxId` of each answer that `submit` has written."""
    trees = {path: iso.etree.parse(path) for path in office.outbox.glob("*.xml")}
    return {
        (path.name[13:21], tree.findtext(".//{*}CxlReqRef") or tree.findtext(".//{*}AcctOwnrTxId"))
        for path, tree in trees.items()
        if tree.find(".//{*}Rjctd") is not None
    }
