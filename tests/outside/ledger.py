"""The serial ledger, from docs/reference/ledger.md alone."""
import collections

from cover import Cover
from guards import Guards, groups_of
from obligations import Obligations
from wire import *

WORK = {0: 16, 1: 16, 2: 16, INSTRUCT: 40, CANCEL: 48, OPEN: 32, FREEZE: 32, UNFREEZE: 32, GRANT: 32, REVOKE: 32, ROTATE: 224, RECOVERY: 224, PROPOSE: 1024}  # as a quota counts it
WORK |= {BOOK: 64, SETTLE: 256, WAIVE: 256, APPOINT: 32, DATED: 56, TURN: 128, ONCE: 128, WITHHOLD: 256, CONSENT: 32}
WORK |= {LINE: 256, REQUIRE: 256, POSTER: 256, PLEDGE: 512, RELEASE: 512}

def work_of(row, signers):
    kind = row[0] % LINKED
    if kind == PRICES: return 32_768 + 416 * (len(row[4]) + len(row[5]))
    if kind == LINE and row[3] is not None and not row[4]: return 32_768
    return (WORK[kind] + (kind in (1, BOOK, SETTLE)) * ((signers - 1) // 2)) * (len(row[1]) if kind == SETTLE else 1)

def as_event(instruction, end):
    """The end of a dated instruction."""
    return dict(index=end[1] if end[1:] else None, postings=[], reference=instruction[10], end=[["matched", "cancelled", "expired", "replaced"][end[0]], *end[2:]], instruction=instruction)

class Ledger:
    """A development genesis and the rules, one transaction at a time. All that a transaction changes goes through `put`, so that a linked group can be undone."""
    def __init__(s, accounts, quotas=None):
        s.accounts, s.state, s.assets, s.numbers, s.pended, s.usual = accounts, {}, collections.defaultdict(set), collections.Counter(), {}, quotas
        s.kept, s.log, s.endings, s.time, s.work, s.remedies, s.quotas = {}, [], [], 0, collections.Counter(), 0, {}
        s.rotated = collections.Counter()
        s.obligations = Obligations(s)
        s.guards = Guards(s)
        s.cover = Cover(s)
        s.protocol = 3  # every network of the check begins with it
        s.owned = collections.Counter(a % 100 for a in range(accounts)); s.holdings = s.owned + collections.Counter({member: 999 for member in range(16)})
    def put(s, table, key, value): s.log.append((table, key, table.get(key))); table.pop(key, None) if value is None else table.__setitem__(key, value)
    def owns(s, a, asset): return s.state.get((a, asset), (10**9 if asset else 10**15) if a < 16 else {0: 10**8, 1 + a % 1000: 1000}.get(asset, 0))
    def held(s, a, asset): return s.state.get((a, asset, "held"), 0)
    def free(s, a, asset): return s.owns(a, asset) - s.held(a, asset)
    def frozen(s, *accounts): return any(s.state.get((a, "frozen")) for a in accounts)
    def suspended(s, *parties): return any(s.state.get((it, "suspended")) for it in parties)
    def quota(s, party, name): return s.quotas.get(party, s.usual)[name]  # as the block began
    def newest(s, party, name): return s.decided[party][name] if party in s.decided else s.quota(party, name)
    def full(s, party): return s.instructions[party] >= s.newest(party, "instructions")
    def mandate(s, member, venue):
        """Its `until`, its two limits and their two counts, if it is in force."""
        it = s.state.get((member, "mandate", venue), venue == VENUES[0] and (None, None, None, 0, 0))
        return it if it and (it[0] is None or s.time <= it[0]) else None
    def charge(s, member, venue, as_cash, amount, date=None):
        """Whether the mandate's limit allows it, for today and for the day on which it falls due."""
        it, at = list(s.mandate(member, venue)), 1 if as_cash else 2
        if it[at] is None: return True
        it[at + 2] += amount; s.put(s.state, (member, "mandate", venue), tuple(it))
        key = member, "due", venue, (date or s.time) // DAY
        if key[3] > s.time // DAY or key in s.state:
            due = [*s.state.get(key, (0, 0))]; due[at - 1] += amount; s.put(s.state, key, tuple(due))
            if due[at - 1] > it[at]: return False
        return it[at + 2] <= it[at]
    def move(s, a, b, asset, amount): s.credit(a, asset, -amount); s.credit(b, asset, amount)
    def credit(s, account, asset, change):
        s.before.setdefault((account, asset), s.free(account, asset)); s.put(s.state, (account, asset), s.owns(account, asset) + change); s.assets[account].add(asset)
    def read(s, a):
        assets = range(1001) if a < 16 else sorted(s.assets[a] | {0, 1 + a % 1000})
        return [(it, s.owns(a, it)) for it in assets if s.owns(a, it)], [(it, s.held(a, it)) for it in assets if s.held(a, it)], s.frozen(a)
    def needs_consent(s, account): return bool(s.state.get((account, "consent")))
    def accounts_of(s, member): return s.owned[member] + s.state.get((member, "opened"), 0) + s.guards.accounts[member]
    def party(s, member):
        used = (s.accounts_of(member), s.holdings[member], 0, s.counted()[member], s.work[member])
        return dict(suspended=s.suspended(member), quotas=s.quotas.get(member, s.usual), used=dict(zip(QUOTAS, used)), notices=s.numbers[member], mandates=[list(it) for venue in VENUES if (it := s.mandate(member, venue))])
    def hold(s, instruction, sign):
        _, side, account, _, asset, quantity, cash, _, _, hold, *_ = instruction; asset, amount = (0, cash) if side else (asset, quantity)
        if hold: s.before.setdefault((account, asset), s.free(account, asset)); s.put(s.state, (account, asset, "held"), s.held(account, asset) + sign * amount)
    def end(s, key, *end):
        instruction, arrival, _ = s.kept[key]
        s.hold(instruction, -1); s.put(s.kept, key, (instruction, arrival, False)); s.put(s.pended, arrival, (instruction, s.h)); s.endings.append([list(instruction), list(end)])
    def pend(s, key, instruction, index, earns_removals=True):
        s.put(s.kept, key, (instruction, (s.h, index), True)); s.put(s.pended, (s.h, index), (instruction, 2**63))
        if earns_removals: s.put(s.waiting, index, True)
    def remembered_until(s, instruction): return instruction[8] if (date := date_of(instruction[7])) is None else date
    def remember(s, mine, second, index):
        """A trade has matched. Protocol 3 keeps only the side that is remembered longer, or else the deliverer's."""
        s.put(s.kept, mine, (second, (s.h, index), False)); theirs = (mine[1], mine[0], mine[2])
        if s.protocol >= 3: s.put(s.kept, min(mine, theirs, key=lambda key: (s.remembered_until(s.kept[key][0]), not s.kept[key][0][1])), None)
    def counted(s):
        count = collections.Counter((key[0], pending) for key, (_, _, pending) in s.kept.items()); count.update((party, False) for party, _ in s.guards.ids)
        return collections.Counter({member: count[member, True] + (2 * count[member, False] + 4) // 5 for member, _ in count}) + s.obligations.sponsored()
    def remove_overdue(s, most):
        overdue = sorted((not pending, time, arrival, key) for key, (it, arrival, pending) in s.kept.items() if (time := it[8] if pending else s.remembered_until(it)) < s.time)
        for ended, _, _, key in overdue[:most]:
            if not ended: s.end(key, 2)
            del s.kept[key]
    def begin(s, h, time):
        if s.time and (days := time // DAY - s.time // DAY):
            s.work = collections.Counter({party: max(0, it - days * s.quota(party, "work_per_day")) for party, it in s.work.items()})
            s.state.update({(member, "mandate", venue): (*it[:3], 0, 0) for member in range(100) for venue in VENUES if (it := s.mandate(member, venue))})
        s.h, s.time, s.endings, s.before, s.senders, s.decided, s.waiting = h, time, [], {}, {}, {}, {}
        s.remove_overdue(16_384); s.guards.forget(16_384); s.instructions = s.counted(); s.guards.begin(); s.cover.begin(); s.openers = []
    def finish(s):
        """Brings the counts up to date, and gives the block's notices."""
        s.remove_overdue(2 * len(s.waiting)); s.guards.finish(); found = []
        events = s.obligations.finish(); s.cover.finish()
        for (a, asset), before in s.before.items():
            if asset and not before and s.free(a, asset): s.holdings[s.senders.get((a, asset), a % 100)] += 1
            if asset and before and not s.free(a, asset): s.holdings[a % 100] = max(0, s.holdings[a % 100] - 1)
        s.quotas |= s.decided
        for payer in s.openers: s.work[payer] = max(s.work[payer], min(s.work[payer] + 512, s.quota(payer, "work_per_day")))
        for member in sorted({it[0][0] for it in s.endings} | set(events)):
            own = [it for it in s.endings if it[0][0] == member and not is_dated(it[0])]
            for at in range(0, len(own), 128): found.append([member, s.numbers[member], own[at:at + 128]]); s.numbers[member] += 1
            own = [as_event(*it) for it in s.endings if it[0][0] == member and is_dated(it[0])] + events[member]
            for at in range(0, len(own), 128): found.append([member, s.numbers[member], [], own[at:at + 128]]); s.numbers[member] += 1
        return found
    def exchange(s, seller, buyer, asset, quantity, cash, payer):
        """`payer` pays for the holding, if this opens one."""
        if s.frozen(seller, buyer): return "frozen"
        if s.free(seller, asset) < quantity: return "insufficient_securities" if asset else "insufficient_cash"
        if s.free(buyer, 0) < cash: return "insufficient_cash"
        room = s.holdings[payer % 100] < s.quota(payer % 100, "holdings")
        if asset and quantity and not room and not s.free(buyer, asset): return "holdings_quota"
        if asset and quantity and room and payer == seller and (buyer, asset) not in s.senders: s.put(s.senders, (buyer, asset), seller % 100)
        s.move(seller, buyer, asset, quantity); cash and s.move(buyer, seller, 0, cash)
        return "settled"
    def instruct(s, instruction, signers, index):
        member, side, account, other, asset, quantity, cash, trade, until, hold, *_ = instruction; mine, theirs = (member, other, trade), (other, member, trade)
        if account >= s.accounts: return "unknown_account"
        if asset > 1000: return "unknown_asset"
        if other >= 100: return "unknown_party"
        if member not in signers or account % 100 != member: return "unauthorized"
        if s.suspended(member, other): return "suspended"
        if s.time > until: return "validity_ended"
        if s.remembered_until(instruction) > s.time + 31 * DAY: return "too_far_ahead"
        if mine in s.kept or theirs in s.kept and not s.kept[theirs][2]: return "duplicate_instruction"
        if s.time > s.remembered_until(instruction) and theirs not in s.kept: return "sent_too_late"
        full = s.full(member)
        if theirs not in s.kept:
            if s.frozen(account): return "frozen"
            if hold and s.free(account, 0 if side else asset) < (cash if side else quantity): return "insufficient_cash" if side else "insufficient_securities"
            if full: return "instructions_quota"
            s.hold(instruction, 1); s.pend(mine, instruction, index)
            return "pending"
        first = s.kept[theirs][0]; seller, buyer = (account, first[2])[::1 - 2 * side]
        for name, a, b in zip(("side", "asset", "quantity", "cash"), (1 - side, asset, quantity, cash), (first[1], *first[4:7])):
            if a != b: return "mismatch_" + name
        if is_dated(first): return "mismatch_cash"
        s.end(theirs, 0, index, account); s.endings.append([list(instruction), [0, index, first[2]]]); s.remember(mine, instruction, index)
        outcome = s.exchange(seller, buyer, asset, quantity, cash, buyer)
        return "instructions_quota" if full and outcome == "settled" else outcome
    def decide(s, wire):
        decision, party = wire.int(), wire.int()
        if decision == CLOSE_OUT: return s.cover.close_out(party, wire.int())
        if decision == 1: s.put(s.decided, party, {name: wire.int() for name in QUOTAS}); s.put(s.work, party, min(s.work[party], s.decided[party]["work_per_day"]))
        else: s.put(s.state, (party, "suspended"), decision == 2)
    def upkeep(s, kind, rest, signers, index):
        """What a member does alone."""
        wire = Wire(bytes.fromhex(rest[0]), None) if PROPOSE < kind < BOOK else None; member = wire.int() if wire else rest[0] % 100
        if member not in signers: return "unauthorized"
        if s.suspended(member) and not ((kind in (CANCEL, FREEZE, REVOKE) or kind == CONSENT and rest[1]) and f"recovery {member}" in signers): return "suspended"
        if kind == CANCEL and not s.kept.get(tuple(rest), [0] * 3)[2]: return "unknown_instruction"
        if kind == CANCEL: s.end(tuple(rest), 1, index)
        if kind == CONSENT: s.put(s.state, (rest[0], "consent"), rest[1])
        if kind in (FREEZE, UNFREEZE): s.put(s.state, (rest[0], "frozen"), kind == FREEZE)
        if kind in (GRANT, REVOKE) and not s.mandate(member, venue := wire.int()): s.obligations.end_appointment(member, venue)
        if kind == GRANT: s.put(s.state, (member, "mandate", venue), (wire.option(), wire.option(), wire.option(), *(s.mandate(member, venue) or [0] * 5)[3:]))
        if kind == REVOKE: s.put(s.state, (member, "mandate", venue), ())
        if kind == OPEN:
            opened = s.state.get((member, "opened"), 0)
            if s.accounts_of(member) >= s.newest(member, "accounts"): return "accounts_quota"
            s.put(s.state, (member, "opened"), opened + 1)
        s.remedies += s.suspended(member)
        return "settled"
    def holder(s, key):
        """A party's first key is named by its id, and a later one `key PARTY NUMBER`. A key that has been replaced is nobody's."""
        party = int(key.split()[1]) if str(key).startswith("key ") else key
        return party if s.state.get((party, "key"), party) == key else None
    def rotate(s, member, key, signers):
        if member not in signers and f"recovery {member}" not in signers: return "unauthorized"
        if s.holder(key) is not None: return "key_in_use"
        s.put(s.state, (member, "key"), key); s.rotated["keys rotated" if member in signers else "keys recovered"] += 1
        return "settled"
    def apply(s, kind, rest, signers, index):
        signers = [*map(s.holder, signers)]; s.rotated["signatures of retired keys"] += None in signers
        if kind == ROTATE: return s.rotate(Wire(bytes.fromhex(rest[0]), None).int(), rest[1], signers)
        if kind == INSTRUCT: return s.instruct(tuple(rest), signers, index)
        if kind == PROPOSE: return s.decide(Wire(bytes.fromhex(rest[0]), None)) or "settled" if "governor" in signers else "unauthorized"
        if kind in (TURN, ONCE): return "settled"
        if kind >= LINE: return s.cover.apply(kind, rest, signers)
        if kind == CONSENT: return s.upkeep(kind, rest, signers, index)
        if kind >= BOOK: return s.obligations.apply(kind, rest, signers, index)
        if kind > INSTRUCT: return s.upkeep(kind, rest, signers, index)
        a, b, asset, quantity, cash = rest; needed = [a % 100, b % 100][:1 + (kind == 1)]
        if max(a, b) >= s.accounts: return "unknown_account"
        if asset > 1000: return "unknown_asset"
        if not all(it in signers or kind == 1 and 100 in signers and s.mandate(it, 100) for it in needed): return "unauthorized"
        if s.suspended(*needed): return "suspended"
        if kind != 1 and asset and s.needs_consent(b) and (b % 100 not in signers or s.suspended(b % 100)): return "suspended" if b % 100 in signers else "no_consent"
        if s.frozen(a, b): return "frozen"
        for member, as_cash, amount in zip(needed, (False, True), (quantity, cash)):  # the seller's units, and the buyer's cash
            if member not in signers and not s.charge(member, 100, as_cash, amount): return "mandate_exceeded"
        if kind == 2: quantity = s.free(a, asset); s.swept.append(quantity)
        return s.exchange(a, b, asset, quantity, cash, b if kind == 1 else a)
    def pay(s, rows, signers, size):
        """Whether its payer is still within the quota. A block's envelopes are paid for before any runs."""
        s.work[signers[0]] += 32 + max(size + 16 * sum(row[0] % LINKED in (INSTRUCT, DATED) for row in rows), 96 * len(signers) + sum(work_of(row, len(signers)) for row in rows))
        return s.work[signers[0]] <= s.quota(signers[0], "work_per_day")
    def envelope(s, rows, signers, first):
        outcomes, s.swept = [], []
        if rows and rows[0][0] == TURN and (refusal := s.guards.turn(rows[0], signers)): return CODE[refusal] * len(rows), []
        for at, end in groups_of(rows):
            size, has_id = end - at, rows[at][0] == ONCE + LINKED; s.log, marks, group = [], (len(s.endings), len(s.swept)), []
            if has_id and (refusal := s.guards.once(rows[at:end], signers)): outcomes += [refusal] * size; continue
            for k, row in enumerate(rows[at:at + size]):
                s.payer, s.neighbours = signers[0], (rows[at:at + k], rows[at + k + 1:end])  # the rows of its group before and after it
                group.append(s.apply(row[0] % LINKED, row[1:], signers, first + at + k))
                if group[-1] not in ("settled", "pending", "matched"):
                    for table, key, value in reversed(s.log): table.pop(key, None) if value is None else table.__setitem__(key, value)
                    del s.endings[marks[0]:], s.swept[marks[1]:]; group = ["linked_failure"] * k + group[-1:] + ["linked_failure"] * (size - k - 1); break
            if has_id: s.guards.keep(rows[at:end], group, first + at)
            outcomes += group
        return "".join(CODE[it] for it in outcomes), s.swept
