"""A member that speaks ISO 20022, and reads it with a library that shares nothing with Tallyrun.

The schemas are ISO's, and are not in this repository. If `ISO20022_SCHEMAS` names a folder that
has them, every message is validated against them too.
"""

import csv
import functools
import importlib
import os
import time
from pathlib import Path
from xml.sax.saxutils import escape

from lxml import etree
from xsdata.formats.dataclass.parsers import XmlParser
from xsdata.formats.dataclass.parsers.config import ParserConfig
from xsdata.formats.dataclass.serializers import XmlSerializer

from desk import Desk
from devnet import ROOT

SAMPLES = ROOT / "crates/iso20022/samples"
APPLE, BAYER, SHELL = "US0378331005", "DE000BAY0017", "GB00B03MLX29"
TODAY, NEXT_WEEK = (time.strftime("%F", time.gmtime(time.time() + it * 86_400)) for it in (0, 7))
PARSER = XmlParser(ParserConfig(fail_on_unknown_attributes=True, fail_on_converter_warnings=True))
SERIALIZER = XmlSerializer(context=PARSER.context)


@functools.cache
def sample(kind: str) -> str:
    return (SAMPLES / f"{kind}.xml").read_text()


@functools.cache
def schema(name: str) -> etree.XMLSchema:
    return etree.XMLSchema(file=f"{os.environ['ISO20022_SCHEMAS']}/{name}.xsd")


def read(path: Path) -> tuple[str, object]:
    """Its kind, and the message within its `Document`."""
    tree = etree.parse(path)
    name = etree.QName(tree.getroot()).namespace.rpartition(":")[2]
    if "ISO20022_SCHEMAS" in os.environ:
        schema(name).assertValid(tree)
    models = importlib.import_module(f"python_iso20022.{name[:4]}.{name.replace('.', '_')}.models")
    document = PARSER.from_path(path, getattr(models, name.title().replace(".", "")))
    # The library reads elements in any order, but writes them in the standard's.
    again = etree.fromstring(SERIALIZER.render(document).encode())
    assert [it.tag for it in again[0].iter()] == [it.tag for it in tree.getroot()[0].iter()]
    [message] = vars(document).values()
    return name[:8], message


def words(status: object) -> str:
    """Such as `umtchd CMIS`."""
    [(name, detail)] = [(name, it) for name, it in vars(status).items() if it is not None]
    return " ".join([name, *(reason.cd.cd.value for reason in getattr(detail, "rsn", None) or [])])


def gist(kind: str, message: object) -> str:
    if kind == "sese.024":
        parts = filter(None, [message.prcg_sts, message.mtchg_sts, message.sttlm_sts])
        return f"{message.tx_id.acct_ownr_tx_id}: {', '.join(map(words, parts))}"
    if kind == "sese.027":
        return f"cancel {message.cxl_req_ref}: {words(message.prcg_sts)}"
    if kind == "sese.031":
        return f"modify {message.req_ref}: {words(message.prcg_sts)}"
    ids, cash = message.tx_id_dtls, message.sttld_amt
    [quantity] = (
        it for it in vars(message.qty_and_acct_dtls.sttld_qty.qty).values() if it is not None
    )
    parts = [ids.scties_mvmnt_tp.value, str(quantity)]
    parts += [cash.cdt_dbt_ind.value, str(cash.amt.value), cash.amt.ccy] if cash else []
    parts += [message.addtl_params.prtl_sttlm.value] if message.addtl_params else []
    return f"{ids.acct_ownr_tx_id}: {' '.join(parts)}"


class Office:
    def __init__(self, desk: Desk, member: int, account: int, database: str = "") -> None:
        self.desk, self.member, self.account, self.database = desk, member, account, database
        self.inbox, self.outbox = (desk.network.folder / f"{it}-{member}" for it in ("in", "out"))
        self.inbox.mkdir()
        self.key = self.names = ""

    def instruct(
        self,
        reference: str,
        side: str,
        other: "Office | str",
        quantity: object,
        cash: object,
        *,
        isin: str = APPLE,
        day: str = TODAY,
        common_id: str = "",
        file: str = "",
        changes: dict[str, str] | None = None,
    ) -> None:
        """The other side is an office, or the content of a `Pty1`."""
        birch = "<Id><NmAndAdr><Nm>birch</Nm></NmAndAdr></Id>"
        party = (
            other if isinstance(other, str) else birch.replace("birch", f"member-{other.member}")
        )
        edits = {
            "<Id>100<": f"<Id>{self.account}<",
            "<Unit>1000<": f"<Unit>{quantity}<",
            "420000.01": str(cash),
            ">2027-03-01</Dt></Dt></TradDt>": f">{TODAY}</Dt></Dt></TradDt>",
            ">2027-03-02</Dt></Dt></SttlmDt>": f">{day}</Dt></Dt></SttlmDt>",
            APPLE: isin,
            birch: party,
            "A-1": escape(reference),
        }
        if side == "RECE":
            edits |= {"DELI": "RECE", "CRDT": "DBIT", "Rcvg": "Dlvrg"}
        if common_id:
            edits["</Pmt>"] = f"</Pmt><CmonId>{common_id}</CmonId>"
        text = sample("sese.023")
        for old, new in [*edits.items(), *(changes or {}).items()]:
            assert old in text
            text = text.replace(old, new)
        (self.inbox / f"{file or reference}.xml").write_text(text)

    def cancel(self, reference: str, side: str, file: str = "") -> None:
        text = sample("sese.020").replace("A-1", reference).replace("DELI", side)
        (self.inbox / f"{file or 'cancel-' + reference}.xml").write_text(text)

    def hold(self, reference: str, file: str, is_on: bool = True) -> None:
        text = sample("sese.030").replace("A-1", reference).replace("true", str(is_on).lower())
        (self.inbox / f"{file}.xml").write_text(text)

    @property
    def sending(self) -> str:
        return f"submit {self.inbox} --out {self.outbox} {self.key} {self.names}"

    def send(self, options: str = "", status: int = 0) -> dict[str, str]:
        """What each file has come to by now."""
        self.desk.run(f"{self.sending} {options}", [status])
        with open(f"{self.inbox}.results.csv") as results:
            return {row["file"].removesuffix(".xml"): row["now"] for row in csv.DictReader(results)}

    @property
    def books(self) -> str:
        return f"--member {self.member} --postgres {self.database}"

    def writing(self, what: str) -> str:
        return f"iso {what} {self.books} --out {self.outbox} {self.names}"

    def collect(self, what: str = "advices") -> list[tuple[str, object]]:
        """Takes the new messages out of the folder."""
        self.desk.run(f"export --once {self.books}")
        self.desk.run(self.writing(what))
        files = sorted(self.outbox.glob("*.xml"))
        messages = list(map(read, files))
        for file in files:
            file.unlink()
        return messages

    def news(self) -> list[str]:
        news = [gist(*message) for message in self.collect()]
        is_past_midnight = time.strftime("%F", time.gmtime()) != TODAY
        return [it.replace("flng", "pdg") if is_past_midnight else it for it in news]
