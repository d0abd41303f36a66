"""Back offices that get ISO 20022 messages and work out dividends, each from its own part of the export or from the whole."""
import asyncio, collections, csv, itertools, json, subprocess, time
from xml.etree import ElementTree

from debts import is_end
from wire import *

SHARE, PAYER = 301, 99
MUST_SEE = ["fault:office killed", "confirmations compared", "confirmed parts", "statements compared", "dividends compared", "claims compared"]
LINES = "(SELECT coalesce(json_agg(json_build_array(creditor, debtor, credit, pledged, worth, cover, survivor, prices_expired) ORDER BY creditor, debtor), '[]') FROM lines)"


def lines_in(model, member):
    """As an export must show them. It leaves out one that only a close-out keeps."""
    lines = [it for it in model.cover.listed(member) if it["credit"] is not None or it["pledges"]]
    return [[*(it[name] for name in "creditor debtor credit pledged worth cover survivor".split()), model.time > model.cover.now.terms_of(it["creditor"]).good_until] for it in lines]


def earned(amount):
    return amount * 3 // 2


def accounts_of(member):
    return sorted(it for it in POOL if it % 100 == member)


class Office:
    def __init__(s, net, member, url, has_a_part, psql, die_with_parent):
        s.psql = psql
        s.net, s.member, s.url, s.has_a_part, s.die_with_parent = net, member, url, has_a_part, die_with_parent
        s.out = net.dir / f"office-{member}"

    async def run(s, *words, patience=60):
        """Its JSON, unless it fails or is killed."""
        with open(s.out.with_suffix(".log"), "a") as log:
            process = await asyncio.create_subprocess_exec(s.net.binary, *map(str, words), "--json", "--postgres", s.url, "--reader", s.net.reader, "--validator", str(s.net.anyone().id),
                                                           stdout=subprocess.PIPE, stderr=log, preexec_fn=s.die_with_parent)
        try:
            said, _ = await asyncio.wait_for(process.communicate(), patience)
        except asyncio.TimeoutError:
            if process.returncode is None:
                process.kill()
                s.net.note("fault", what="office killed")
            await process.wait()
            return None
        return None if process.returncode else said or b"{}"

    async def insist(s, *words):
        for _ in range(20):
            if said := await s.run(*words):
                return said
            await asyncio.sleep(1)
        raise RuntimeError(f"{words} keeps failing")

    async def work(s):
        net, own = s.net, ("--member", s.member)
        steps = [("export", "--once", *own)] * s.has_a_part + [("iso", "advices", *own, "--out", s.out)]
        times = [int(1000 * (net.began + net.seconds * net.pick.uniform(.2, .9))) for _ in range(3)]
        for step in itertools.takewhile(lambda _: net.running(), itertools.cycle(steps)):
            await s.run(*step, patience=net.pick.choice([.1, .5, 2, 10, 10]) * net.pick.uniform(.5, 1))
            await asyncio.sleep(1)
            await s.read_lines()
        for step in steps:
            said = await s.insist(*step)
        files = sorted(s.out.glob("*.xml"))
        net.note("advised", member=s.member, h=int(json.loads(said)["height"]), numbers=[int(it.name[:12]) for it in files], confirmed=[confirmed(it) for it in files if "sese.025" in it.name])
        s.advised = int(json.loads(said)["height"])
        for at, has_ex_date in zip(times, (False, True, False)):
            await s.look_back(at, has_ex_date)

    async def read_lines(s):
        if s.has_a_part and s.net.o.cover:
            process = await asyncio.create_subprocess_exec(s.psql, s.url, "-XAtc", f"SELECT json_build_object('h', height, 'lines', {LINES}) FROM progress", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            if said := (await process.communicate())[0].strip():
                s.net.note("own lines", member=s.member, **json.loads(said))

    async def look_back(s, at, has_ex_date):
        folder = s.net.dir / f"office-{s.member}-{at}"
        await s.insist("iso", "statements", "--member", s.member, "--until", at, "--out", folder, *(f"--account={it}" for it in accounts_of(s.member)))
        said = await s.insist("entitlements", f"id:{SHARE}", "--at", at, "--rate", "3/2", "--in", "id:0", "--from", PAYER, "--event", "outside", "--out", folder, *("--ex-date", at + 1) * has_ex_date)
        pages = [ElementTree.parse(it) for it in folder.glob("*.semt.002.xml")]
        held = [[int(text(page, "SfkpgAcct/Id")), int(text(it, "OthrId/Id")[1:]), int(text(it, "Unit"))] for page in pages for it in page.iterfind(".//{*}BalForAcct")]
        paid = [[int(it["to"]), int(it["quantity"])] for it in rows(folder / "payments.csv") if int(it["to"]) in accounts_of(s.member)]
        claims = [[it["kind"], int(it["from"] or it["account"]), int(it["quantity"])] for file in [folder / f"claims-{s.member}.csv", *folder.glob(f"claims-{s.member}-part*.csv")] for it in rows(file)]
        s.net.note("register", member=s.member, at=at, has_ex_date=has_ex_date, h=int(json.loads(said)["height"]), least_h=s.advised, held=sorted(held), paid=sorted(paid), claims=sorted(claims))


async def work(net, psql, url, die_with_parent):
    """Members 0 and 1 have their own parts. Member 2 reads the whole."""
    offices = [Office(net, 2, url, False, psql, die_with_parent)]
    for member in 0, 1:
        subprocess.run([psql, url, "-qc", f"CREATE DATABASE part{member}"], check=True)
        offices.append(Office(net, member, f"{url.rpartition('/')[0]}/part{member}", True, psql, die_with_parent))
    await asyncio.gather(*(it.work() for it in offices))


def text(element, path):
    return element.findtext(".//{*}" + path.replace("/", "/{*}"))


def rows(path):
    return list(it for it in csv.DictReader(path.read_text().splitlines()) if it["kind"] != "file") if path.exists() else []


def confirmed(path):
    it = ElementTree.parse(path)
    gain = int(it.find(".//{*}SttldQty/{*}Qty/*").text.replace(".", "")) * (1 if text(it, "SctiesMvmntTp") == "RECE" else -1)
    return [text(it, "AcctSvcrTxId"), text(it, "MktInfrstrctrTxId"), int(text(it, "SfkpgAcct/Id")), gain, text(it, "PrtlSttlm")]


def judge_advices(advised, blocks, flag, seen):
    """Against the certified events."""
    for office in advised:
        expected, begun = collections.Counter(), set()
        for block in blocks[:office["h"]]:
            for event in (it for notice in block["notices"] if notice[0] == office["member"] for it in events_of(notice) if it.get("change") == "settled"):
                owed = event["obligation"]
                part = "PAIN" if not is_end(event) else "PARC" if owed["id"] in begun else None
                begun.add(owed["id"])
                for account in (it for it in owed["accounts"] if it % 100 == office["member"]):
                    gain = sum(amount for whose, _, asset, amount in event["postings"] if (whose, asset) == (account, owed["asset"]))
                    expected[f"{block['h']}-{event['index']}", owed["id"][:32], account, gain, part] += 1
                    seen.update({"confirmations compared": 1, "confirmed parts": bool(part)})
        told = collections.Counter(map(tuple, office["confirmed"]))
        if len(blocks) >= office["h"] and told != expected:
            flag("P3 a read of the confirmations differs from the chain", {}, member=office["member"], missing=list(expected - told)[:2], false=list(told - expected)[:2])
        if office["numbers"] != list(range(1, len(office["numbers"]) + 1)):
            flag("P3 a read of the advices has a gap or a repeat", {}, member=office["member"])


class Registers:
    """What each record time should give. Claims go on growing, by late matches, up to the height that the export had."""

    def __init__(s, registers, flag, seen):
        s.ahead, s.open, s.known, s.flag, s.seen = list(registers), [], set(), flag, seen

    def after_block(s, h, time, next_time, model):
        """`model` is the serial ledger as that block left it."""
        live = model.obligations.live
        new = [live[id] for id in live.keys() - s.known] if s.open else []
        for register, expected in s.open:
            expected["claims"] += claims_on([owed for owed in new if owed["settle_at"] <= register["at"]], register["member"])
        for register in [it for it in s.ahead if next_time is not None and time <= it["at"] < next_time]:
            held = sorted([account, *it] for account in accounts_of(register["member"]) for it in model.read(account)[0] if it[0])
            carrying = [owed for owed in live.values() if register["has_ex_date"] or owed["settle_at"] <= register["at"]]
            paid = [[account, earned(amount)] for account, asset, amount in held if asset == SHARE]
            s.open.append((register, dict(held=held, paid=paid, claims=claims_on(carrying, register["member"]))))
        for register, expected in s.open:
            if register["h"] <= h or next_time is None: judge_register(register, expected, s.flag, s.seen)
        s.open = [it for it in s.open if it[0]["h"] > h]
        s.known = set(live) if s.open else set()


def claims_on(obligations, member):
    claims = []
    for owed in obligations:
        debt = owed["quantity"] if owed["asset"] == SHARE else -owed["cash"] * (owed["currency"] == SHARE)
        debtor, creditor = owed["accounts"][::1 if debt > 0 else -1]
        if earned(abs(debt)) and member in (debtor % 100, creditor % 100):
            kind = "transfer" if debtor % 100 == creditor % 100 else "deliver" if debtor % 100 == member else "receive"
            claims.append([kind, creditor if kind == "receive" else debtor, earned(abs(debt))])
    return claims


def judge_register(register, expected, flag, seen):
    member, held, claims = register["member"], expected["held"], expected["claims"]
    claims.sort()
    if register["h"] < register["least_h"]: flag("P3 a read of statements or entitlements is of an older export than the one before", {}, member=member, at=register["at"])
    seen.update({"statements compared": len(held), "dividends compared": len(expected["paid"]), "claims compared": len(claims)})
    if differ := {name: [register[name][:5], it[:5]] for name, it in expected.items() if register[name] != it}:
        flag("P3 a read of statements or entitlements differs from the serial ledger", {}, member=member, at=register["at"], differ=differ)


def plant(kind, field, alter):
    def planted(record):
        at = next(at for at, it in enumerate(record) if it["k"] == kind and it[field])
        record[at] = record[at] | {field: alter(record[at][field])}
    return planted


PLANTS = [
    ("P3 a read of the confirmations", plant("advised", "confirmed", lambda it: it[1:])),
    ("P3 a read of the confirmations", plant("advised", "confirmed", lambda it: it + it[:1])),
    ("P3 a read of the advices", plant("advised", "numbers", lambda it: it[1:])),
    *(("P3 a read of statements", plant("register", field, lambda it: it[1:])) for field in ("held", "paid", "claims")),
]
