"""The bytes that clients send and get, from docs/reference/wire.md alone."""
import collections, json, re, struct

from blake3 import blake3

INSTRUCT, CANCEL, OPEN, FREEZE, UNFREEZE, PROPOSE, ROTATE, GRANT, REVOKE, RECOVERY, REPLACE, DECLARE, LINKED = 3, 4, 5, 6, 7, 11, 12, 13, 14, 17, 18, 19, 64  # a row is (kind + LINKED, fields...)
BOOK, SETTLE, WAIVE, APPOINT, DATED = range(20, 25)
TURN, ONCE, WITHHOLD, CONSENT = range(25, 29)  # a turn's row ends with the head that it leads to
LINE, REQUIRE, POSTER, PRICES, PLEDGE, RELEASE = range(29, 35)
CLOSE_OUT = 6  # among the decisions
VENUES = (100, 102)  # the genesis's, and one that the runs with obligations admit
CHANGES = "due settled marked waived lapsed".split()
Dated = collections.namedtuple("Dated", "member side account counterparty asset quantity cash trade valid_until hold reference settle_at currency net flags revision")
QUOTAS, DAY = "accounts holdings assets instructions work_per_day".split(), 86_400_000
OUTCOMES = """settled unknown_account unknown_asset unauthorized frozen insufficient_securities insufficient_cash linked_failure unknown_party key_in_use
symbol_in_use supply_exceeded ledger_full pending suspended unknown_motion accounts_quota holdings_quota assets_quota work_quota motions_quota duplicate_instruction
unknown_instruction validity_ended mismatch_side mismatch_asset mismatch_quantity mismatch_cash instructions_quota mandate_exceeded unknown_validator name_in_use
too_many_changes unsound_parameters unsupported_protocol too_soon unsound_governors sent_too_late too_far_ahead matched mismatch_currency mismatch_date net_closed
unknown_obligation not_due bad_part obligation_taken already_marked no_mandate not_marked
out_of_turn repeated id_in_use withheld already_withheld not_withheld no_consent lowers_f numeric_name
uncovered no_line prices_expired prices_out_of_order pledge_limit not_pledged closed_out lines_quota prices_quota pledges_quota""".split()
CODE, PARAMETERS = {name: chr(48 + at) for at, name in enumerate(OUTCOMES)}, "horizon_ms max_skew_ms max_block_work max_lane_work max_uncertified_work".split()
POOL = [1000 * k + 300 + member for k in range(4) for member in range(6)]  # the accounts of the instructions, which trade only among themselves

def H(purpose, data): return blake3(b"tallyrun/" + purpose + b"\0" + data).digest()
def join4(nodes): return blake3(b"".join(nodes).ljust(128, b"\0"), key=b"tallyrun/merkle-node............").digest()
def fingerprint(holdings): return blake3(repr(holdings).encode()).hexdigest(8)

def uv(*numbers):
    out = bytearray()
    for x in numbers:
        while x > 127: out.append(x & 127 | 128); x >>= 7
        out.append(x)
    return bytes(out)

def text(it): return uv(len(it)) + it.encode()
def fields(*values): return b"".join(text(it) if isinstance(it, str) else it if isinstance(it, bytes) else uv(it) for it in values)
def hexes(it, *names): return b"".join(bytes.fromhex(it[name]) for name in names)

def entry(row):
    kind, rest = row[0] % LINKED, row[1:]
    if kind == INSTRUCT: return fields(rest[10], row[0] // LINKED, kind, instruction_bytes(rest))
    if kind == DATED: return fields(rest[10], row[0] // LINKED, kind, sized(dated_bytes(rest)))
    if kind >= BOOK: return uv(0, row[0] // LINKED, kind) + sized(clearing_bytes(kind, rest))
    return uv(0, row[0] // LINKED, kind) + (bytes.fromhex(rest[0]) if kind >= PROPOSE else fields(*rest[:(4, 5, 3)[kind] if kind < 3 else None]))

def option(it): return uv(0) if it is None else uv(1, it)
def instruction_bytes(it): return fields(*it[:10])  # here an instruction has an eleventh field, its entry's reference
def date_of(trade): return int(trade[-13:]) if re.search(r"@[0-9]{13}$", trade) else None
def instruction_id(it): return (H(b"dated-instruction", dated_bytes(it)) if is_dated(it) else H(b"instruction", instruction_bytes(it))).hex()

def sized(data): return uv(len(data)) + data
def zigzag(n): return 2 * n if n >= 0 else -2 * n - 1
def is_dated(instruction): return len(instruction) == len(Dated._fields)
def dated_bytes(it): return instruction_bytes(it) + uv(*it[11:15]) + bytes([it[15]])
def net_id(a, b, asset, currency, settle_at): return H(b"net", uv(min(a, b), max(a, b), asset, currency, settle_at)).hex()
def own_id(a, b, trade): return H(b"obligation", fields(min(a, b), max(a, b), trade)).hex()
def end_id(obligation, member): return H(b"obligation-end", bytes.fromhex(obligation) + uv(member)).hex()
def hash_of(purpose, rows): return H(purpose, uv(len(rows)) + b"".join(map(entry, rows))).hex()
def guard_key(party, name, is_id): key = H(b"used-id" if is_id else b"series", fields(party, name))[:16]; return (key[:15] + bytes([key[15] & 254 | is_id])).hex()
def events_of(notice): return notice[3] if len(notice) > 3 else []

def clearing_bytes(kind, rest):
    if kind == SETTLE: return uv(len(rest[0])) + b"".join(bytes.fromhex(id) + uv(part) for id, part in rest[0])
    if kind == TURN: return fields(*rest[:2], bytes.fromhex(rest[2]), rest[3])
    if kind == LINE: return uv(*rest[:2]) + option(rest[2] and zigzag(rest[2])) + uv(rest[3])
    if kind == POSTER: return uv(rest[0]) + option(rest[1])
    if kind == PRICES: return uv(*rest[:3], len(rest[3]), *(it for quote in rest[3] for it in quote), len(rest[4]), *rest[4])
    if kind == ONCE: return fields(*rest)
    if kind == WITHHOLD: return fields(rest[0], bytes.fromhex(rest[1]), rest[2])
    if kind != WAIVE: return uv(*rest)
    member, id, mark, quantity, cash, last = rest
    return fields(member, bytes.fromhex(id), mark) + uv(zigzag(quantity), zigzag(cash), last) * (mark == 1)

def network_id(g):
    def many(items, each): return uv(len(items)) + b"".join(map(each, items))
    return H(b"genesis", fields(g["name"], g["time"], g["epoch"], *(g["parameters"][k] for k in PARAMETERS),
        many(g["validators"], lambda it: text(it["name"]) + hexes(it, "identity_key", "voting_key", "possession")), many(g["governors"]["keys"], bytes.fromhex), g["governors"]["threshold"],
        *(g["quotas"][k] for k in QUOTAS), many(g["parties"], lambda it: fields(it["name"], ["member", "venue", "issuer"].index(it["role"])) + hexes(it, "key")),
        many(g["mandates"], lambda it: uv(it["member"], it["venue"], 0, 0, 0)), many(g["assets"], lambda it: fields(it["symbol"], bytes([it["decimals"]]), it["issuer"])), 1, g["opening"]["development"]["accounts"],
        *([g["protocol"]] if "protocol" in g else [])))

def first_record(g): return dict(epoch=g["epoch"], parameters=[g["parameters"][k] for k in PARAMETERS], seats=[dict(identity=it["identity_key"], key=it["voting_key"], status=0) for it in g["validators"]])
def voting(record): return [v for v, it in enumerate(record["seats"]) if it["status"] == 0]
def tolerated(count): return (count - 1) // 3
def quorum_of(record): return len(voting(record)) - tolerated(len(voting(record)))

def skip_height(h):
    rest = last = h
    while rest: last = (1 << (rest + 1).bit_length() - 1) - 1; rest -= last
    return h - last

def slots(held, depth=None):
    flat = b"".join(struct.pack("<IQ", *it) for it in held)
    if depth is None: return flat
    if len(held) <= 20: return blake3(flat.ljust(256, b"\0")).digest()
    return blake3(b"".join(slots([it for it in held if (it[0] >> 3 * depth) % 8 == k], depth + 1) for k in range(8))).digest()

class Wire:
    """Decodes one answer. `sound` stays true while its hashes lead to the certified checkpoint. `signed_in` has the epochs on whose
    signatures it rests, where these are not on the epoch's closing checkpoint."""
    def __init__(s, data, certificates): s.d, s.i, s.sound, s.certificates, s.signed_in, s.created = data, 0, True, certificates, set(), {}
    def take(s, n): s.i += n; return s.d[s.i - n:s.i]
    def many(s, item): return [item() for _ in range(s.int())]
    def int(s):
        x = shift = 0
        while True:
            byte = s.d[s.i]; s.i += 1; x |= (byte & 127) << shift; shift += 7
            if byte < 128: return x
    def text(s): return s.take(s.int()).decode()
    def checkpoint(s):
        at, h, _, t, _, results, state, prev = s.i, s.int(), s.take(32), s.int(), s.int(), s.take(32), s.take(32), s.take(32)
        skip, epoch, opened, ending, next = s.take(32).hex(), s.int(), s.take(32).hex(), s.int(), s.int() and s.take(32).hex()
        return dict(h=h, time=t, results=results, state=state, prev=prev.hex(), skip=skip, epoch=epoch, opened=opened, next=next, cp=H(b"checkpoint", s.d[at:s.i]).hex())
    def certificate(s):
        it = s.checkpoint(); it["signed"] = (it["h"], it["epoch"], it["cp"], s.take(s.int()).hex(), s.take(96).hex()); s.certificates.add(it["signed"])
        return it
    def proof(s, field, root):
        chain = s.many(s.checkpoint) + [s.certificate()]
        s.sound &= chain[0][field] == root and len(chain) <= 257 and all(a["epoch"] == b["epoch"] and (a["h"], a["cp"]) in [(b["h"] - 1, b["prev"]), (skip_height(b["h"]), b["skip"])] for a, b in zip(chain, chain[1:]))
        if not chain[-1]["next"]: s.signed_in.add(chain[-1]["epoch"])
        return dict({k: chain[0][k] for k in ("h", "time", "prev", "skip", "cp", "epoch", "opened", "next")}, sound=s.sound)
    def change(s):
        def seat(): return dict(name=s.text(), identity=s.take(32).hex(), key=s.take(96).hex(), address=s.int() and s.text(), status=s.int())
        start, last, at = s.i, s.certificate(), s.i
        record = dict(epoch=s.int(), protocol=s.int(), parameters=[s.int() for _ in PARAMETERS], seats=s.many(seat))
        if record["protocol"] >> 31: record.update(protocol=record["protocol"] - 2**31, clock_ahead_ms=s.int())
        s.sound &= last["next"] == H(b"epoch", s.d[at:s.i]).hex() and record["epoch"] == last["epoch"] + 1
        return dict(record, after=last["h"], time=last["time"], cp=last["cp"], opened=last["opened"], certificate=s.d[start:at].hex())
    def changes(s): return dict(a="epochs", changes=s.many(s.change), sound=s.sound)
    def option(s): return s.int() if s.int() else None
    def instruction(s): return [s.int() for _ in range(7)] + [s.text(), s.int(), s.int(), s.text()]
    def envelope(s):
        """One that the command line has made of a bulk file's payments, or a settler's."""
        def entry():
            reference, flags, kind = s.text(), s.int(), s.int()
            if kind == TURN: return reference, [TURN, *s.sized(lambda: [s.int(), s.text(), s.take(32).hex(), s.take(s.int())])[:3], ""]  # the note is the tool's own affair
            if kind == SETTLE: return reference, (kind + LINKED * flags, s.sized(lambda: s.many(lambda: [s.take(32).hex(), s.int()])))
            return reference, (kind + LINKED * flags, *([s.int() for _ in range((4, 5, 3)[kind])] + [0, 0])[:5])
        _, expiry, at, _, signers, entries_at = s.take(32), s.int(), s.i, s.int(), s.many(lambda: s.take(32)), s.i
        entries = s.many(entry)
        if entries[0][1][0] == TURN: entries[0][1].append(H(b"turn", s.d[entries_at:s.i]).hex())
        return dict(id=H(b"envelope", s.d[:at] + H(b"body", s.d[at:s.i])).hex(), expiry=expiry, size=len(s.d), references=[it for it, _ in entries], rows=[it for _, it in entries]), signers
    def parties(s): return dict(a="parties", parties=json.loads(s.take(len(s.d)))[:6])
    def notice(s):
        def ending(): return [s.instruction(), [tag := s.int(), *(s.int() for _ in range(2 - tag))]]
        at, notice = s.i, [s.int(), s.int(), s.many(ending)]
        if not notice[2]: notice.append(s.many(s.event))
        return notice, H(b"notice", s.d[at:s.i])
    def sized(s, item):
        length, at, it = s.int(), s.i, item()
        s.sound &= s.i == at + length
        return it
    def signed(s): return ~(n >> 1) if (n := s.int()) & 1 else n >> 1
    def obligation(s):
        id, sides = s.take(32).hex(), [[s.int() for _ in range(3)] for _ in range(2)]
        accounts, members, marks = map(list, zip(*sides))
        return dict(id=id, accounts=accounts, members=members, marks=[mark & 3 for mark in marks], withheld=[mark >> 2 for mark in marks], asset=s.int(), currency=s.int(), settle_at=s.int(), quantity=s.signed(), cash=s.signed(), trades=s.int(), whole=s.int(),
                    trade=s.text() if s.int() else None, due_since=s.option())
    def event(s):
        def what():
            if not s.int(): return dict(change=CHANGES[s.int()], obligation=s.obligation())
            end = [["matched", "replaced", "cancelled", "expired"][tag := s.int()], *([] if tag else [s.int(), s.int()])]
            return dict(end=end, instruction=[*(s.int() for _ in range(7)), s.text(), s.int(), s.int(), event["reference"], *(s.int() for _ in range(4)), s.take(1)[0]])
        event = dict(index=s.option(), postings=s.many(lambda: [s.int(), s.option(), s.int(), s.signed()]), reference=s.text())
        return event | s.sized(what)
    def obligations(s): return dict(a="obligations", listed=s.many(lambda: [[s.int(), s.int(), s.int()], s.obligation(), s.text(), s.text()]))
    def appointments(s): return dict(a="appointments", listed=s.many(lambda: [s.int() for _ in range(5)]))
    def certified_notice(s): notice, leaf = s.notice(); return dict(s.proof("results", s.path(leaf)), notice=notice)
    def notices(s): return dict(a="notices", notices=s.many(s.certified_notice))
    def ending(s): return dict(a="ending", notices=s.many(s.certified_notice))
    def pending(s): return dict(a="waiting", waiting=s.many(lambda: [s.int(), s.int(), s.instruction()]))
    def path(s, node):
        index = s.int()
        for level in s.many(lambda: [s.take(32) for _ in range(3)]):
            level.insert(index % 4, node); node, index = join4(level), index // 4
        s.sound &= index == 0
        return node
    def result(s):
        at, id, first, outcomes, created, swept = s.i, s.take(32), s.int(), s.many(s.int), s.many(s.int), s.many(s.int)
        if created: s.created[id.hex()] = created[0]
        return [id.hex(), first, "".join(chr(48 + it) for it in outcomes), swept], H(b"result", s.d[at:s.i])
    def fate(s):
        tag = s.int()
        if tag < 2: return dict(a=("unknown", "pending")[tag])
        if tag == 2: return dict(a="receipt", h=s.int(), first=s.int())
        if tag == 4: return dict(a="expired", epoch=s.int(), by=s.int(), about=s.take(32).hex(), expiry=s.int(), sig=s.take(64).hex())
        return s.certified()
    def turn(s): return dict(body=s.take(s.int()).hex()) | s.certified() | dict(a="turn")
    def certified(s):
        (about, first, outcomes, _), leaf = s.result()
        return dict(s.proof("results", s.path(leaf)), a="certified", about=about, first=first, outcomes=outcomes)
    def account(s):
        id, _, member, frozen, owned, held = s.int(), s.int(), s.int(), s.int(), s.many(lambda: (s.int(), s.int())), s.many(lambda: (s.int(), s.int()))
        free, records = {asset: amount - dict(held).get(asset, 0) for asset, amount in owned}, s.many(lambda: s.take(64))
        stock = [it for it in free.items() if it[0] and it[1]] + [(asset + 2**31, amount) for asset, amount in held]
        count, tail = (len(stock), slots(stock)) if len(stock) <= 4 else (255, slots(stock, 0))
        records.insert(id % 4, struct.pack("<IBB2xQ48s", member, frozen, count, free.get(0, 0), tail))
        root, at, _, accounts_root, _ = s.path(blake3(b"".join(records)).digest()), s.i, s.int(), s.take(32), s.take(96)
        s.sound &= root == accounts_root
        return dict(s.proof("state", H(b"state", s.d[at:s.i])), a="account", about=id, held=fingerprint((owned, held, bool(frozen & 1))), needs_consent=bool(frozen & 2), **dict(owned=owned, holds=held) if id in POOL else {})
    def guard(s):
        def record(): return dict(until=s.int(), entries=s.take(32).hex(), outcome=OUTCOMES[s.int()], height=s.int(), index=s.int(), created=s.option()) if s.int() else dict(head=s.take(32).hex(), turns=s.int(), height=s.int())
        key, at, lines = s.take(16), s.i, [(s.take(16), s.take(16), s.int(), record()) for _ in range(4) if s.int()]
        root, pages = s.path(H(b"guards", s.d[at:s.i])), s.int()
        s.sound &= not lines or any(own <= key < next if own < next else own <= key or key < next for own, next, *_ in lines)
        at, _, roots = s.i, s.take(32), dict(s.many(lambda: (s.int(), s.take(32))))
        sections, at, _, _, instructions, _ = H(b"sections", s.d[at:s.i]), s.i, s.int(), s.take(64), s.take(32), s.take(32)
        s.sound &= sections == instructions and roots.get(2) == H(b"guard-pages", uv(pages) + (root if lines else bytes(32)))
        return dict(s.proof("state", H(b"state", s.d[at:s.i])), a="guard", proven=key.hex(), record=next((it for own, _, _, it in lines if own == key), None))
    def line(s):
        def wide(): return int.from_bytes(s.take(32), "little", signed=True)
        at, line = s.i, dict(creditor=s.int(), debtor=s.int(), credit=s.signed() if s.int() else None, pledged=wide(), worth=wide(), cover=wide(), survivor=s.option())
        pledges_at, line["pledges"] = s.i, s.many(lambda: [s.int() for _ in range(3)])
        return line, H(b"line", s.d[at:pledges_at] + H(b"pledges", s.d[pledges_at:s.i]))
    def lines(s): return dict(a="lines", listed=[line for line, _ in s.many(s.line)])
    def terms(s): return [s.int(), s.option(), s.int(), s.int()]
    def cover_path(s, creditor):
        """Gives the creditor's terms, the digests of its quotes and its lines, and the proof."""
        terms, quotes, lines, digest = [0, None, 0, 0], H(b"quotes", uv(0)), {}, None
        if s.int():
            at, terms, quotes, lines, _ = s.i, s.terms(), s.take(32), dict(s.many(lambda: (s.int(), s.take(32)))), s.take(32)
            digest = H(b"member-cover", s.d[at:s.i])
        at, members = s.i, dict(s.many(lambda: (s.int(), s.take(32))))
        root, at, _, roots = H(b"cover", s.d[at:s.i]) if members else None, s.i, s.take(32), dict(s.many(lambda: (s.int(), s.take(32))))
        sections, at, _, _, instructions, _ = H(b"sections", s.d[at:s.i]), s.i, s.int(), s.take(64), s.take(32), s.take(32)
        s.sound &= sections == instructions and 2 in roots and roots.get(3) == root and members.get(creditor) == digest
        return terms, quotes, lines, s.proof("state", H(b"state", s.d[at:s.i]))
    def proven_line(s):
        creditor, debtor, (line, digest) = s.int(), s.int(), s.line() if s.int() else (None, None)
        _, _, lines, proof = s.cover_path(creditor)
        return dict(proof, sound=s.sound and lines.get(debtor) == digest, a="line", proven=[creditor, debtor], line=line)
    def proven_prices(s):
        member, terms, at, quotes = s.int(), s.terms(), s.i, s.many(lambda: [s.int() for _ in range(4)])
        digest, (*proven, _, proof) = H(b"quotes", s.d[at:s.i]), s.cover_path(member)
        return dict(proof, sound=s.sound and proven == [terms, digest], a="prices", proven=member, terms=terms, quotes=quotes)
    def block(s):
        s.created = {}
        results, notices, bodies = s.many(s.result), s.many(s.notice), s.many(lambda: s.take(s.int()))
        level = [leaf for _, leaf in results + notices] or [bytes(32)]
        while len(level) > 1: level = [join4(level[i:i + 4]) for i in range(0, len(level), 4)]
        return dict(s.proof("results", level[0]), results=[it for it, _ in results], notices=[it for it, _ in notices], created=s.created, bodies=bodies)
    def page(s): return dict(a="page", blocks=s.many(s.block))
