"""What the scripts beside this share: a development network, PostgreSQL, and a member's two ISO 20022 folders.

TALLYRUN names the program, and PORT where the network looks for free ports (by default 19000).
"""

import contextlib
import csv
import datetime
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import xml.etree.ElementTree as ET
from pathlib import Path

TALLYRUN = os.path.abspath(os.environ.get("TALLYRUN", "target/release/tallyrun"))
CONTROL = "--control" in sys.argv
ISIN = "US0378331005"


def day(offset=0):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=offset)).strftime("%F")


def ms(seconds=0):
    return int((time.time() + seconds) * 1000)


def stamp(millis):
    return (
        datetime.datetime.fromtimestamp(millis // 1000, datetime.UTC).strftime("%FT%T")
        + f".{millis % 1000:03}Z"
    )


def wait(what, seconds=30):
    """Whether `what` came true in time."""
    end = time.time() + seconds
    while time.time() < end:
        if what():
            return True
        time.sleep(0.2)
    return False


class World:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="desk-"))
        self.dir.chmod(0o755)
        self.env = os.environ | {
            "TALLYRUN_NETWORK": str(self.dir / "net"),
            "XDG_STATE_HOME": str(self.dir / "state"),
        }
        self.children = []
        self.postgres = None

    def spawn(self, *words, log="children.log", **options):
        options.setdefault("env", self.env)
        with open(self.dir / log, "ab") as out:
            child = subprocess.Popen(
                [*map(str, words)], cwd=self.dir, stdout=out, stderr=out, **options
            )
        self.children.append(child)
        return child

    def start(self, *options):
        log = self.dir / "devnet.log"
        log.unlink(missing_ok=True)
        self.devnet = self.spawn(
            TALLYRUN,
            "devnet",
            "--dir",
            self.dir / "net",
            "--accounts",
            1000,
            "--port",
            os.environ.get("PORT", 19000),
            "--json",
            *options,
            log=log.name,
        )
        wait(lambda: '"sample"' in log.read_text() or self.devnet.poll() is not None, 60)
        assert '"sample"' in log.read_text(), log.read_text()

    def start_with_snapshots(self):
        """Its validators take one every two seconds."""
        self.start()
        self.devnet.terminate()
        self.devnet.wait()
        for config in self.dir.glob("net/validator-*/config.toml"):
            often = "[history]\nsnapshot_period_ms = 2000\nsnapshot_min_mib = 0\n"
            text = "\n".join(
                line for line in config.read_text().split("\n") if not line.startswith("snapshot_")
            )
            config.write_text(
                text.replace("[history]\n", often) if "[history]\n" in text else f"{text}\n{often}"
            )
        self.start()

    def snapshot(self):
        """A copy of one that was taken after this call."""

        def newest():
            return sorted(self.dir.glob("net/validator-0/data/snapshots/*.snapshot"))[-1:]

        for _ in range(2):
            before = newest()
            assert wait(lambda: newest() != before), "no snapshot was taken"
        return shutil.copy(newest()[0], self.dir / "copy.snapshot")

    def run(self, *words, ok=(0,), show=False):
        done = subprocess.run(
            [TALLYRUN, *map(str, words)],
            cwd=self.dir,
            env=self.env,
            text=True,
            capture_output=True,
            timeout=200,
        )
        if show:
            shown = " ".join(map(str, words)).replace(f"{self.dir}/", "")
            text = done.stdout.replace(f"{self.dir}/", "").strip().replace("\n", "\n    ")
            print(f"$ tallyrun {shown}\n    {text}\n    (exit {done.returncode})")
        assert ok is None or done.returncode in ok, (
            f"{words}: exit {done.returncode}: {done.stdout}{done.stderr}"
        )
        return done

    def json(self, *words, **options):
        return json.loads(self.run(*words, "--json", **options).stdout.splitlines()[-1])

    def key(self, party):
        path = self.dir / f"{party}.key"
        if not path.exists():
            self.run("keys", "new", path, "--development", party)
        return path

    def asset(self, symbol, holdings, decimals=0):
        self.run("upkeep", "create-asset", symbol, "--issuer", 101, "--decimals", decimals)
        for account, amount in holdings.items():
            self.run("upkeep", "issue", amount, symbol, "--to", account)

    def has(self, account, symbol):
        """The proven balance, as text."""
        lines = [line.split() for line in self.run("account", account).stdout.splitlines()]
        return next((line[0] for line in lines if line[1:2] in ([symbol], [symbol + ","])), "0")

    def obligations(self, member):
        return [
            line["obligation"] if "obligation" in line else line
            for line in self.json("obligations", member, "--limit", 100000)["obligations"]
        ]

    def write(self, name, *lines):
        (self.dir / name).write_text("".join(line + "\n" for line in lines))
        return name

    def results(self, name):
        with open(self.dir / f"{name.removesuffix('.csv')}.results.csv") as file:
            return list(csv.DictReader(file))

    def database(self, name):
        """The URL of a new database, on a server that listens only on a socket in this folder."""
        tools = Path(
            (sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb")) or [shutil.which("initdb")])[-1]
        ).parent
        folder = self.dir / "pg"
        self.psql = [tools / "psql", "-h", folder, "-U", "desk", "-Atq"]
        if not self.postgres:
            folder.mkdir()
            user = {"user": "nobody"} if os.getuid() == 0 else {}
            if user:
                shutil.chown(folder, "nobody")
            made = self.spawn(
                tools / "initdb", "-D", folder / "data", "-U", "desk", "-A", "trust", "-N", **user
            )
            assert made.wait() == 0, (self.dir / "children.log").read_text()
            self.postgres = self.spawn(
                tools / "postgres",
                "-D",
                folder / "data",
                "-k",
                folder,
                "-h",
                "",
                "-c",
                "fsync=off",
                "-N",
                300,
                **user,
            )
            probe = [*self.psql, "-c", "SELECT", "postgres"]
            assert wait(lambda: subprocess.run(probe, capture_output=True).returncode == 0)
        self.sql("postgres", f"CREATE DATABASE {name}")
        return f"postgresql://desk@/{name}?host={folder}".replace("desk@/", "/") + "&user=desk"

    def sql(self, name, query):
        return subprocess.run(
            [*self.psql, "-c", query, name], check=True, capture_output=True, text=True
        ).stdout

    def close(self):
        for child in reversed(self.children):
            if child.poll() is None:
                child.send_signal(signal.SIGINT if child is self.postgres else signal.SIGTERM)
                child.send_signal(signal.SIGCONT)
                try:
                    child.wait(20)
                except subprocess.TimeoutExpired:
                    child.kill()
        shutil.rmtree(self.dir, ignore_errors=True)


def instruction(
    tx,
    side,
    account,
    other,
    quantity,
    cash,
    settle=None,
    common=None,
    link=None,
    isin=ISIN,
    currency="USD",
    traded=None,
    whole=False,
):
    """A sese.023. `side` is DELI or RECE, and `other` the counterparty's id."""
    settle = settle or day(1)
    chain = "RcvgSttlmPties" if side == "DELI" else "DlvrgSttlmPties"
    form = "DtTm" if "T" in settle else "Dt"
    common = f"<CmonId>{common}</CmonId>" if common else ""
    link = f"<Lnkgs><Ref><SctiesSttlmTxId>{link}</SctiesSttlmTxId></Ref></Lnkgs>" if link else ""
    way = "CRDT" if side == "DELI" else "DBIT"
    amount = (
        f'<SttlmAmt><Amt Ccy="{currency}">{cash}</Amt><CdtDbtInd>{way}</CdtDbtInd></SttlmAmt>'
        if cash
        else ""
    )
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr>
<TxId>{tx}</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>{side}</SctiesMvmntTp><Pmt>{"APMT" if cash else "FREE"}</Pmt>{common}</SttlmTpAndAddtlParams>{link}
<TradDtls><TradDt><Dt><Dt>{traded or day()}</Dt></Dt></TradDt><SttlmDt><Dt><{form}>{settle}</{form}></Dt></SttlmDt></TradDtls>
<FinInstrmId><ISIN>{isin}</ISIN></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><Unit>{quantity}</Unit></Qty></SttlmQty><SfkpgAcct><Id>{account}</Id></SfkpgAcct></QtyAndAcctDtls>
<SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>{"<PrtlSttlmInd>NPAR</PrtlSttlmInd>" if whole else ""}</SttlmParams>
<{chain}><Pty1><Id><NmAndAdr><Nm>member-{other}</Nm></NmAndAdr></Id></Pty1></{chain}>{amount}
</SctiesSttlmTxInstr></Document>
"""


def cancellation(tx, side, payment="APMT"):
    """A sese.020."""
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.001.07"><SctiesTxCxlReq><AcctOwnrTxId>
<SctiesSttlmTxId><TxId>{tx}</TxId><SctiesMvmntTp>{side}</SctiesMvmntTp><Pmt>{payment}</Pmt></SctiesSttlmTxId>
</AcctOwnrTxId></SctiesTxCxlReq></Document>
"""


def parse(path):
    """A message's body, without namespaces."""
    root = ET.parse(path).getroot()
    for element in root.iter():
        element.tag = element.tag.split("}")[1]
    return root[0]


def gist(path):
    """Such as `sese.024 A-1 Mtchd Pdg FUTU`."""
    body, kind = parse(path), path.name[13:21]
    words = [kind, body.findtext("CxlReqRef") or body.findtext("*/AcctOwnrTxId") or ""]
    for status in [
        *body.findall("PrcgSts/*"),
        *body.findall("MtchgSts/*"),
        *body.findall("SttlmSts/*"),
    ]:
        words += [status.tag, *(code.text for code in status.findall("Rsn/Cd/Cd"))]
        words += [f"({text.text})" for text in status.findall("Rsn/AddtlRsnInf")]
    for where in (
        "TxIdDtls/SctiesMvmntTp",
        "TxIdDtls/Pmt",
        "AddtlParams/PrtlSttlm",
        "*/SttldQty/Qty/*",
        "SttldAmt/*",
    ):
        words += [found.text for found in body.findall(where)]
    return " ".join(words)


class Office:
    """One member's folders and export, as in docs/connect/iso20022.md."""

    def __init__(self, world, member):
        self.world, self.member, self.url, self.seen = world, member, None, set()
        self.inbox, self.out = world.dir / f"in{member}", world.dir / f"out{member}"
        self.inbox.mkdir()
        self.key = world.key(member)

    def put(self, name, text):
        (self.inbox / ".new").write_text(text)
        (self.inbox / ".new").rename(self.inbox / name)

    def submit(self, *options, ok=(0, 3), show=True):
        return self.world.run(
            "submit",
            self.inbox.name,
            "--out",
            self.out.name,
            "--key",
            self.key,
            *options,
            ok=ok,
            show=show,
        )

    def results(self):
        return {row["file"]: row for row in self.world.results(self.inbox.name)}

    def export(self, *options):
        self.url = self.url or self.world.database(f"books{self.member}")
        self.world.run(
            "export", "--member", self.member, "--postgres", self.url, "--once", *options
        )

    def iso(self, what, *options, ok=(0,)):
        """The files that are new."""
        self.export()
        self.last = self.world.run(
            "iso",
            what,
            "--member",
            self.member,
            "--postgres",
            self.url,
            "--out",
            self.out,
            *options,
            ok=ok,
        )
        new = sorted(set(self.out.glob("*.xml")) - self.seen)
        self.seen.update(new)
        return new

    def advices(self, **options):
        told = [gist(path) for path in self.iso("advices", **options)]
        print(f"member {self.member} is told: {told}")
        return told


def main(scenario):
    """`scenario` returns what went wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with contextlib.closing(World()) as world:
            wrong = scenario(world)
    except Exception:
        traceback.print_exc(file=sys.stdout)
        print("COULD NOT RUN")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "OK: the system behaved rightly")
    sys.exit(1 if wrong else 0)
