"""The rules of obligations, from that section of docs/reference/ledger.md alone."""
import collections, copy

from wire import *

NONE, WAIVED, STOPPED = range(3)


def size_of(obligation):
    return abs(obligation["quantity"]) or abs(obligation["cash"])


def is_open_net(obligation):
    return obligation["trade"] is None and obligation["due_since"] is None


def amounts_of(obligation, part):
    """The quantity and the cash that this part moves, or nothing if it is a bad one."""
    quantity, cash, size = obligation["quantity"], obligation["cash"], size_of(obligation)
    if part in (0, size):
        return quantity, cash
    if part > size or obligation["whole"] or abs(cash) >= 2**64 or part * 100 < size:
        return None
    paid = -(-abs(cash) * part // size)
    if abs(cash) * part % size and paid < 1000:
        return None
    return quantity * part // size, paid if cash > 0 else -paid


def postings_of(obligation, quantity, cash):
    """For each side, what a leg gives to its account."""
    low, high = obligation["accounts"]
    gains = [[(obligation["asset"], -quantity), (obligation["currency"], cash)], [(obligation["asset"], quantity), (obligation["currency"], -cash)]]
    return [[[account, other, asset, amount] for asset, amount in gain if amount] for account, other, gain in zip((low, high), (high, low), gains)]


class Obligations:
    """Transactions read `live`, which is as it was before the block, and leave `changes` for `finish`."""

    def __init__(s, ledger):
        s.ledger = ledger
        s.live = {}
        s.hidden = {}  # what no event shows: the place, the sponsors and the references
        s.changes = {}
        s.taken = {}

    def sponsored(s):
        counts = collections.Counter()
        for id, it in s.live.items():
            freed = {member for member, mark in zip(it["members"], it["marks"]) if mark == STOPPED and it["marks"] != [STOPPED, STOPPED]}
            counts.update(set(s.hidden[id]["sponsors"]) - freed)
        return counts

    def listed(s, member, due):
        wanted = [it for it in s.live.values() if member in (None, *it["members"]) and due in (None, it["due_since"] is not None)]
        return sorted(([s.hidden[it["id"]]["place"], it, *s.hidden[it["id"]]["references"]] for it in wanted), key=lambda item: item[0])

    # ---- Appointments ----

    def appointment(s, member, venue):
        """`books`, `settles` and `currency`."""
        usual = (1, 1, 0) if venue == VENUES[0] else (0, 0, 0)
        return s.ledger.state.get((member, "appointment", venue), usual) if s.ledger.mandate(member, venue) else (0, 0, 0)

    def end_appointment(s, member, venue):
        s.ledger.put(s.ledger.state, (member, "appointment", venue), (0, 0, 0))

    def appointments(s):
        return [[member, venue, *it] for member in range(100) for venue in VENUES if any((it := s.appointment(member, venue))[:2])]

    def settlers(s, member):
        return [venue for venue in VENUES if s.appointment(member, venue)[1]]

    def appoint(s, row, signers, index):
        member, venue, books, settles, currency = row
        if currency > 1000: return "unknown_asset"
        if member >= 100 or venue not in VENUES: return "unknown_party"
        if member not in signers: return "unauthorized"
        if s.ledger.suspended(member): return "suspended"
        if not s.ledger.mandate(member, venue): return "no_mandate"
        s.ledger.put(s.ledger.state, (member, "appointment", venue), (books, settles, currency))
        return "settled"

    # ---- Trades that become obligations ----

    def stopped(s, id):
        return id in s.live and STOPPED in s.live[id]["marks"]

    def lacks_room(s, seller, buyer, asset, currency, cash):
        getters = [buyer] * bool(asset) + [seller] * bool(currency and cash)
        return any(s.ledger.holdings[it % 100] >= s.ledger.quota(it % 100, "holdings") for it in getters)

    def add(s, index, id, seller, buyer, quantity, cash, sponsors, references, withheld=(0, 0), **terms):
        """`sponsors`, `references` and `withheld` are the seller's and then the buyer's."""
        sign = 1 if seller < buyer else -1
        accounts = [seller, buyer][::sign]
        trade = dict(terms, id=id, accounts=accounts, members=[it % 100 for it in accounts], marks=[NONE, NONE], withheld=list(withheld)[::sign], quantity=sign * quantity, cash=sign * cash, trades=1, due_since=None)
        hidden = dict(place=[max(terms["settle_at"], s.ledger.time), s.ledger.h, index], sponsors=sponsors, references=references[::sign], payer=s.ledger.payer)
        s.ledger.put(s.changes, index, (s.record_trade, trade, hidden))

    def book(s, row, signers, index):
        seller, buyer, asset, quantity, currency, cash, settle_at = row
        ledger = s.ledger
        members = [seller % 100, buyer % 100]
        if max(seller, buyer) >= ledger.accounts: return "unknown_account"
        if max(asset, currency) > 1000: return "unknown_asset"
        able = [[member] if member in signers else [it for it in VENUES if it in signers and s.appointment(member, it)[0]] for member in members]
        if not all(able): return "unauthorized"
        sponsors = [min((it for it in parties if not ledger.suspended(it)), default=None) for parties in able]
        if None in sponsors or ledger.suspended(*members): return "suspended"
        if settle_at > ledger.time + 31 * DAY: return "too_far_ahead"
        if settle_at <= ledger.time: return "net_closed"
        id = net_id(seller, buyer, asset, currency, settle_at)
        if ledger.frozen(seller, buyer) or s.stopped(id): return "frozen"
        for member, sponsor, given, amount in zip(members, sponsors, (asset, currency), (quantity, cash)):
            if sponsor == member or ledger.mandate(member, sponsor)[1:3] == (None, None): continue
            appointed = s.appointment(member, sponsor)[2]
            if appointed not in (asset, currency) or not ledger.charge(member, sponsor, given in (0, appointed), amount, settle_at): return "mandate_exceeded"
        if id not in s.live and s.lacks_room(seller, buyer, asset, currency, cash): return "holdings_quota"
        if id not in s.live and any(map(ledger.full, sponsors)): return "instructions_quota"
        if refusal := ledger.cover.take_for_trade(*members, asset, quantity, currency, cash): return refusal
        s.add(index, id, seller, buyer, quantity, cash, sponsors, ["", ""], asset=asset, currency=currency, settle_at=settle_at, whole=0, trade=None)
        return "matched"

    def instruct(s, row, signers, index):
        ledger = s.ledger
        new = Dated(*row)
        mine = (new.member, new.counterparty, new.trade)
        theirs = (new.counterparty, new.member, new.trade)
        if new.account >= ledger.accounts: return "unknown_account"
        if max(new.asset, new.currency) > 1000: return "unknown_asset"
        if new.counterparty >= 100: return "unknown_party"
        if new.member not in signers or new.account % 100 != new.member: return "unauthorized"
        if ledger.suspended(new.member, new.counterparty): return "suspended"
        if ledger.time > new.valid_until: return "validity_ended"
        if date_of(new.trade) > ledger.time + 31 * DAY or new.settle_at > ledger.time + (31 if new.net else 400) * DAY: return "too_far_ahead"
        amends = s.amends(new, mine)
        if not amends and (mine in ledger.kept or theirs in ledger.kept and not ledger.kept[theirs][2]): return "duplicate_instruction"
        if not amends and theirs in ledger.kept: return s.match(new, mine, theirs, index)
        if not amends and ledger.time > date_of(new.trade): return "sent_too_late"
        if ledger.frozen(new.account): return "frozen"
        if not amends and ledger.full(new.member): return "instructions_quota"
        if amends: ledger.end(mine, 3, index)
        ledger.pend(mine, tuple(new), index, earns_removals=not amends)
        return "pending"

    def amends(s, new, key):
        old, _, pending = s.ledger.kept.get(key, ((), None, False))
        if not pending or not is_dated(old):
            return False
        old = Dated(*old)
        return s.ledger.time <= old.valid_until <= new.valid_until and old.revision < new.revision

    def match(s, second, mine, theirs, index):
        ledger = s.ledger
        first = ledger.kept[theirs][0]
        for name, a, b in zip(("side", "asset", "quantity", "cash"), (1 - second.side, *second[4:7]), (first[1], *first[4:7])):
            if a != b: return "mismatch_" + name
        if not is_dated(first): return "mismatch_date"
        first = Dated(*first)
        if first.currency != second.currency: return "mismatch_currency"
        if (first.settle_at, first.net) != (second.settle_at, second.net): return "mismatch_date"
        seller, buyer = (first, second) if second.side else (second, first)
        netted = int(first.net and first.settle_at > ledger.time)
        id = net_id(seller.account, buyer.account, first.asset, first.currency, first.settle_at) if netted else own_id(first.member, second.member, first.trade)
        if ledger.frozen(seller.account, buyer.account) or s.stopped(id): return "frozen"
        if id not in s.live and s.lacks_room(seller.account, buyer.account, first.asset, first.currency, first.cash): return "holdings_quota"
        if ledger.full(second.member): return "instructions_quota"
        if refusal := ledger.cover.take_for_trade(seller.member, buyer.member, first.asset, first.quantity, first.currency, first.cash): return refusal
        ledger.end(theirs, 0, index, second.account, netted)
        ledger.endings.append([list(second), [0, index, first.account, netted]])
        ledger.remember(mine, tuple(second), index)
        s.add(index, id, seller.account, buyer.account, first.quantity, first.cash, [seller.member, buyer.member], ["", ""] if netted else [seller.reference, buyer.reference],
              asset=first.asset, currency=first.currency, settle_at=first.settle_at, whole=(first.flags | second.flags) & 1, withheld=(seller.flags >> 1, buyer.flags >> 1), trade=None if netted else first.trade)
        return "matched"

    # ---- Settling and waiving ----

    def refusal(s, id, part, signers):
        """Why this leg cannot settle, whatever the funds."""
        ledger = s.ledger
        if id not in s.live: return "unknown_obligation"
        it = s.live[id]
        present = [[party for party in (member, *s.settlers(member)) if party in signers] for member in it["members"]]
        needed = [it["trade"] is None or bool(s.settlers(member)) for member in it["members"]]
        if not any(present) or any(need and not parties for need, parties in zip(needed, present)): return "unauthorized"
        if ledger.suspended(*it["members"]) or any(parties and all(map(ledger.suspended, parties)) for parties in present): return "suspended"
        if it["due_since"] is None: return "not_due"
        if amounts_of(it, part) is None: return "bad_part"
        if s.survivor(it) is not None: return "closed_out"
        if ledger.frozen(*it["accounts"]) or s.stopped(id): return "frozen"
        if any(it["withheld"]): return "withheld"

    def survivor(s, obligation):
        return s.ledger.cover.before.survivor(*obligation["members"])

    def is_given_up(s, obligation, marks):
        by_the_survivor = any(mark and member == s.survivor(obligation) for member, mark in zip(obligation["members"], marks))
        return by_the_survivor or all(mark == WAIVED or mark == STOPPED and obligation["trade"] is not None for mark in marks)

    def take(s, sides):
        if any(it in s.taken for it in sides):
            return False
        for it in sides:
            s.ledger.put(s.taken, it, True)
        return True

    def settle(s, row, signers, index):
        ledger = s.ledger
        [legs] = row
        for id, part in legs:
            if refusal := s.refusal(id, part, signers): return refusal
        if not s.take([(id, side) for id, _ in legs for side in (0, 1)]): return "obligation_taken"
        moves = [(id, *amounts_of(s.live[id], part)) for id, part in legs]
        currencies = {0} | {s.live[id]["currency"] for id, _, cash in moves if cash}
        sums = collections.Counter()
        for id, quantity, cash in moves:
            for account, _, asset, amount in sum(postings_of(s.live[id], quantity, cash), []):
                sums[account, asset] += amount
        short = {asset for (account, asset), amount in sums.items() if ledger.free(account, asset) + amount < 0}
        if short: return "insufficient_securities" if short - currencies else "insufficient_cash"
        for (account, asset), amount in sums.items():
            member = account % 100
            far_above = ledger.holdings[member] >= max(ledger.quota(member, "holdings"), ledger.newest(member, "holdings") + ledger.newest(member, "instructions"))
            if asset and amount > 0 and not ledger.free(account, asset) and far_above: return "holdings_quota"
            if amount: ledger.credit(account, asset, amount)
        if refusal := ledger.cover.take_for_legs([(s.live[id], quantity, cash) for id, quantity, cash in moves]): return refusal
        ledger.put(s.changes, index, (s.record_legs, moves))
        return "settled"

    def waive(s, row, signers, index):
        member, id, mark, quantity, cash, last = row
        ledger = s.ledger
        if id not in s.live: return "unknown_obligation"
        it = s.live[id]
        sides = [side for side in (0, 1) if it["members"][side] == member]
        if not sides or member not in signers: return "unauthorized"
        if ledger.suspended(member) and f"recovery {member}" not in signers: return "suspended"
        if s.survivor(it) not in (None, member): return "closed_out"
        open_net = is_open_net(it)
        before = it["marks"][sides[0]]
        ends_alone = s.survivor(it) is not None and mark != NONE and not open_net
        is_second, is_first = (mark != NONE and any(row[0] % LINKED == WAIVE and row[1] != member and row[2] == id and row[3] != NONE for row in rows) for rows in ledger.neighbours)
        recorded = WAIVED if (is_first or is_second) and it["trade"] is None and not open_net else mark
        if mark == WAIVED and open_net: return "not_due"
        if mark == WAIVED and (quantity, cash) != (it["quantity"], it["cash"]): return "bad_part"
        if mark == before and not ends_alone: return "already_marked"
        if mark == WAIVED and last and not s.is_given_up(it, [mark if side in sides else it["marks"][side] for side in (0, 1)]): return "not_marked"
        if before == STOPPED and member in s.hidden[id]["sponsors"] and ledger.full(member): return "instructions_quota"
        takes_back = mark == NONE or it["trade"] is None and (before, recorded) == (WAIVED, STOPPED)
        if not s.take([(id, side) for side in ((0, 1) if takes_back else sides)]): return "obligation_taken"
        is_sure = not open_net and (is_second or mark == WAIVED and last and not is_first)
        if is_sure and (refusal := ledger.cover.take_for_legs([(it, it["quantity"], it["cash"])])): return refusal
        ledger.put(s.changes, index, (s.record_mark, id, sides, recorded))
        marks, has_ended = list(it["marks"]), False
        for _, _, marked, new in [change for change in s.changes.values() if change[:2] == (s.record_mark, id)]:
            marks = [new if side in marked else marks[side] for side in (0, 1)]
            has_ended |= s.is_given_up(it, marks) and not open_net
        return "settled" if mark == NONE or has_ended else "pending"

    def withhold(s, row, signers, index):
        member, id, on = row
        if id not in s.live: return "unknown_obligation"
        it = s.live[id]
        sides = [side for side in (0, 1) if it["members"][side] == member]
        if not sides or member not in signers: return "unauthorized"
        if s.ledger.suspended(member) and f"recovery {member}" not in signers: return "suspended"
        if it["withheld"][sides[0]] == on: return "already_withheld" if on else "not_withheld"
        if not s.take([(id, side) for side in sides]): return "obligation_taken"
        s.ledger.put(s.changes, index, (s.record_flag, id, sides, on))
        return "settled"

    def apply(s, kind, row, signers, index):
        return {BOOK: s.book, SETTLE: s.settle, WAIVE: s.waive, WITHHOLD: s.withhold, APPOINT: s.appoint, DATED: s.instruct}[kind](row, signers, index)

    # ---- The end of a block ----

    def tell(s, index, change, it, postings=([], []), ends=False):
        for member in set(it["members"]):
            sides = [side for side in (0, 1) if it["members"][side] == member]
            own = [posting for side in sides for posting in postings[side]]
            s.events[member].append(dict(index=index, postings=own, reference=s.hidden[it["id"]]["references"][sides[0]], change=change, obligation=copy.deepcopy(it)))
        if ends:
            del s.live[it["id"]], s.hidden[it["id"]]

    def record_trade(s, index, trade, hidden):
        if trade["id"] not in s.live:
            s.live[trade["id"]] = trade
            s.hidden[trade["id"]] = hidden
            s.ledger.openers.append(hidden["payer"])
            return
        for name in "quantity", "cash", "trades":
            s.live[trade["id"]][name] += trade[name]

    def record_legs(s, index, moves):
        for id, quantity, cash in moves:
            it = s.live[id]
            it["quantity"] -= quantity
            it["cash"] -= cash
            s.tell(index, "settled", it, postings_of(it, quantity, cash), ends=not size_of(it))

    def record_mark(s, index, id, sides, mark):
        if id not in s.live:
            return
        it = s.live[id]
        for side in sides:
            it["withheld"][side] |= (it["marks"][side], mark) == (STOPPED, WAIVED)
            it["marks"][side] = mark
        ends = s.is_given_up(it, it["marks"]) and not is_open_net(it)
        s.tell(index, "waived" if ends else "marked", it, ends=ends)

    def record_flag(s, index, id, sides, on):
        if id not in s.live:
            return
        for side in sides:
            s.live[id]["withheld"][side] = on
        s.tell(index, "marked", s.live[id])

    def finish(s):
        """Records the block's changes, lets obligations fall due and lapse, and gives each member's events."""
        time = s.ledger.time
        s.events = collections.defaultdict(list)
        for index in sorted(s.changes):
            record, *what = s.changes[index]
            record(index, *what)
        s.changes.clear()
        s.taken.clear()
        falling = [it for _, it, *_ in s.listed(None, False) if it["settle_at"] <= time]
        lapsing = [it for _, it, *_ in s.listed(None, True) if it["due_since"] + 90 * DAY <= time]  # no run is long enough for a line to renew one
        for it in (falling + lapsing)[:8192]:
            if it["due_since"] is not None:
                s.tell(None, "lapsed", it, ends=True)
            elif s.is_given_up(it, it["marks"]):
                s.tell(None, "waived", it, ends=True)
            else:
                it["due_since"] = time
                s.tell(None, "due", it)
        return s.events
