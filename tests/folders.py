"""What the tests of a member's folder of messages share."""

import contextlib
import dataclasses
import datetime
import json
from pathlib import Path

import iso
import tallyrun as t
from desk import Desk
from devnet import eventually
from iso import APPLE, NEXT_WEEK, TODAY, Office

DAY_MS = 86_400_000
MIDNIGHT = (datetime.date.fromisoformat(TODAY) - datetime.date(1970, 1, 1)).days * DAY_MS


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
    """All rows of all envelopes that it has recorded. A turn that is signed again counts once."""
    lines = journal.read_text().split("\n")[:-1] if journal.exists() else []
    events = (json.loads(line) for line in lines if line.startswith(('{"signed"', '{"noted"')))
    rows, turns = [], set()
    for text in (event.get("signed") or event["noted"]["envelope"] for event in events):
        entries = t.Envelope.parse(bytes.fromhex(text)).content.entries if text else ()
        if entries and isinstance(entries[0].transaction, t.Turn):
            rows += entries[1:] if entries[0] not in turns else ()
            turns.add(entries[0])
        else:
            rows += entries
    return rows


def raise_the_protocol(desk: Desk) -> None:
    """Validators declare the next version a moment after their start, and the raise needs all."""
    eventually(lambda: "all are ready for 3" in desk.run("status", (0, 1)))
    desk.run("govern raise-protocol 3")
    desk.run("epoch --wait-for 1")


def move_the_trade_date(office: Office, file: str, days: int) -> None:
    path, element = office.inbox / f"{file}.xml", ">{}</Dt></Dt></TradDt>"
    day = datetime.date.fromisoformat(TODAY) + datetime.timedelta(days)
    path.write_text(path.read_text().replace(element.format(TODAY), element.format(day)))


class Folder:
    """A seller's. Its journal is later lost, or put back as it was after its first runs."""

    def __init__(self, offices: list[Office], is_copied: bool = False) -> None:
        self.seller, self.buyer = self.pair = offices
        self.desk, self.journal = self.seller.desk, self.seller.inbox / ".journal"
        self.copy = b""
        if is_copied:
            self.sell("early", 1, 1)
            self.seller.send()
            self.seller.cancel("early", "DELI")
            self.seller.send()
            self.archive("early", "cancel-early")
            self.back_up()

    def sell(self, *terms: object, **options: str) -> None:
        sell(*self.pair, *terms, **options)

    def reject(self, reference: str, **options: str) -> None:
        freeze(self.seller)
        self.sell(reference, **options)
        assert self.seller.send(status=3)[reference] == "frozen"
        freeze(self.seller, False)

    def archive(self, *files: str) -> None:
        for file in files:
            (self.seller.inbox / f"{file}.xml").unlink()

    def back_up(self) -> None:
        self.copy = self.journal.read_bytes()

    def forget(self, keeps_the_note: bool = False) -> None:
        self.journal.write_bytes(self.copy)
        if not keeps_the_note:
            lose_the_note(self.seller)

    def stops(self, words: str, options: str = "") -> None:
        """A run says so, and neither signs nor advises anything, nor calls a file unsent."""
        before = signed(self.journal), set(self.seller.outbox.glob("*.xml"))
        assert words in self.desk.run(f"{self.seller.sending} {options}", [6])
        assert (signed(self.journal), set(self.seller.outbox.glob("*.xml"))) == before
        assert "unsent" not in Path(f"{self.seller.inbox}.results.csv").read_text()

    def recover(self, options: str = "") -> None:
        party = "" if "--party" in self.seller.sending else f"--party {self.seller.member}"
        for retry in "", "--again --uncorrected":
            self.stops("tallyrun recover", f"{retry} {party}")
        self.desk.run(f"recover {self.seller.inbox} {options}")

    def refusals(self, options: str = "") -> str:
        return self.desk.complaint(f"{self.seller.sending} {options}", 3)

    def expect(self, *references: str) -> None:
        eventually(lambda: pending(self.seller) == list(references))

    def send_and_match(self, reference: str, status: int = 0) -> str:
        """Returns the id of the obligation."""
        self.seller.send(status=status)
        sides = self.desk.client.pending_sides
        [side] = eventually(
            lambda: [it for it in sides(self.seller.member) if it.reference == reference]
        )
        return match(side, self.buyer).hex()

    def fund(self) -> None:
        self.desk.run(f"upkeep issue 10 {APPLE} --to {self.seller.account}")
        self.desk.fund({(self.buyer.account, t.CASH): 90_00})
        eventually(lambda: self.desk.owed(self.seller.member, due=True))

    def settle(self, obligation: str) -> None:
        self.fund()
        self.desk.run(f"settle {obligation}")


def rejected(office: Office) -> set[tuple[str, str]]:
    """The kind and the `TxId` of each answer that `submit` has written."""
    trees = {path: iso.etree.parse(path) for path in office.outbox.glob("*.xml")}
    return {
        (path.name[13:21], next(tree.iter("{*}CxlReqRef", "{*}ReqRef", "{*}AcctOwnrTxId")).text)
        for path, tree in trees.items()
        if tree.find(".//{*}Rjctd") is not None
    }
