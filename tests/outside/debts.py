"""Judges the promises about obligations by adding up what the chain says. It knows few of the ledger's rules, so that a fault
which the document shares with the product does not pass."""
import collections, copy

import gains, invariant
from guards import groups_of
from obligations import WAIVED
from wire import *

ORDERLY = [410, 411, 412]  # accounts whose trades are left to the settlers
PATIENCE_MS = 5000
MUST_SEE = ["event:due", "event:settled", "legs that a settler settled", "obligations compared"]
IN_FULL = ["event:marked", "event:waived", "event:replaced", "event:expired", "parts", "sets", "nets of several trades", "appointments compared", "fault:settler killed", "orderly trades settled", "lopsided nets settled", "sets of tied nets",
           *(f"any outcome:{it}" for it in "obligation_taken not_due bad_part net_closed unknown_obligation already_marked mismatch_date".split())]


def is_end(event):
    it = event["obligation"]
    return event["change"] in ("waived", "lapsed") or event["change"] == "settled" and not (it["quantity"] or it["cash"])


def ends_in(notice):
    """The dated instructions that ended there, and the ids of the obligations' ends."""
    return [it.get("instruction") or end_id(it["obligation"]["id"], notice[0]) for it in events_of(notice) if "instruction" in it or is_end(it)]


def is_marked_by_both(rows, at):
    """Whether the linked group of this waiver sets the marks of two members."""
    start, end = next((start, end) for start, end in groups_of(rows) if start <= at < end)
    return bool(rows[at][3]) and len({row[1] for row in rows[start:end] if row[0] % LINKED == WAIVE and row[2] == rows[at][2] and row[3]}) > 1


class Debt:
    def __init__(s, settle_at, is_net):
        s.settle_at = settle_at
        s.owed = collections.Counter()  # what each account is still to gain, of each asset
        s.is_net = is_net
        s.marks = {}  # by member
        s.withheld = set()
        s.due = None  # the block in which it fell due
        s.ended = False

    def members(s):
        return {account % 100 for account, _ in s.owed}


class Audit:
    def __init__(s, sent, flag, seen):
        s.sent = sent
        s.flag = flag
        s.seen = seen
        s.debts = {}
        s.gains = gains.Gains(s.debts, seen)
        s.cover = invariant.Invariant(s.debts, flag, seen)

    def run(s, blocks, stops, deadlines, too_slow):
        for block in blocks:
            s.block = block
            s.cover.begin(block)
            s.add_up()
            s.cover.end()
            for deadline in [it for it in deadlines if it["top"] == block["h"]]:
                for id in s.left_behind():
                    too_slow("the settlers left a funded trade for over 5 s", deadline, deadline["t"] - 6, deadline["t"], id=id)
        for it in stops:
            s.flag("a settler stopped by itself", it)

    def counts(s, id):
        """The house's nets are alike in every run, so they cannot show that the members' trades got anywhere."""
        return id not in s.debts or min(s.debts[id].owed)[0] not in gains.ACCOUNTS + invariant.ACCOUNTS

    def left_behind(s):
        return [id for id, it in s.debts.items() if max(it.owed)[0] in ORDERLY + invariant.HONEST and not it.ended and it.due and it.due["time"] + PATIENCE_MS < s.block["time"]]

    def object(s, rule, id, **more):
        s.flag("P11 " + rule, {}, h=s.block["h"], id=id, **more)

    def owe(s, id, seller, buyer, asset, quantity, currency, cash, settle_at):
        debt = s.debts.setdefault(id, Debt(settle_at, id == net_id(seller, buyer, asset, currency, settle_at)))
        if debt.due or debt.ended:
            s.object("a trade joined an obligation that was due or had ended", id)
        for account, sign in (seller, 1), (buyer, -1):
            debt.owed[account, asset] -= sign * quantity
            debt.owed[account, currency] += sign * cash
        s.cover.trade(id)

    def add_up(s):
        legs = collections.Counter()  # how often each obligation was named by a settlement that succeeded
        marks = collections.deque()
        sets = collections.deque()  # the settlers'
        s.sure = set()  # the waivers that could not have left their obligations standing, by index
        for id, first, outcomes, _ in s.block["results"]:
            e = s.sent.get(id, {})
            for index, ((kind, *row), outcome) in enumerate(zip(e.get("rows", ()), outcomes), first):
                if outcome == CODE["settled"] and e["role"] not in ("govern", "sabotage"):
                    s.cover.transaction(kind % LINKED, row, e["parties"])
                if kind % LINKED == LINE and outcome == CODE["settled"]:
                    s.gains.secured.add(frozenset(row[:2]))
                if kind % LINKED == BOOK and outcome == CODE["matched"]:
                    s.owe(net_id(*row[:3], row[4], row[6]), *row)
                if kind % LINKED == WAIVE and outcome in (CODE["pending"], CODE["settled"]) and row[0] in e["parties"] and row[1] in s.debts:
                    is_joint = is_marked_by_both(e["rows"], index - first)
                    marks.append((index, *row[:2], WAIVED if is_joint and s.debts[row[1]].due else row[2]))
                    if is_joint or row[2] == WAIVED and row[5]:
                        s.sure.add(index)
                if kind % LINKED == WITHHOLD and outcome == CODE["settled"] and row[1] in s.debts:
                    s.debts[row[1]].withheld.add(row[0]) if row[2] else s.debts[row[1]].withheld.discard(row[0])
                if kind % LINKED == SETTLE and outcome == CODE["settled"]:
                    for obligation in [obligation for obligation, _ in row[0] if obligation in s.debts and s.debts[obligation].withheld]:
                        s.object("an obligation settled while it was withheld", obligation)
                    legs.update(obligation for obligation, _ in row[0])
                    counted = sum(s.counts(obligation) for obligation, _ in row[0])
                    if e["role"] == "settler":
                        sets.append((index, [obligation for obligation, _ in row[0]]))
                    s.seen["sets"] += counted > 1
                    s.seen["legs that a settler settled"] += counted * (e["role"] == "settler")
        told = collections.defaultdict(list)  # what the members were told of one change
        for notice in s.block["notices"]:
            for event in events_of(notice):
                s.seen[f"event:{event.get('change') or event['end'][0]}"] += "obligation" not in event or s.counts(event["obligation"]["id"])
                if "obligation" in event:
                    told[2**32 if event["index"] is None else event["index"], event["obligation"]["id"], event["change"]].append((notice[0], event))
                elif event["end"][0] == "matched" and (it := Dated(*event["instruction"])).side == 0:
                    _, buyer, netted = event["end"]
                    id = net_id(it.account, buyer, it.asset, it.currency, it.settle_at) if netted else own_id(it.member, it.counterparty, it.trade)
                    s.owe(id, it.account, buyer, it.asset, it.quantity, it.currency, it.cash, it.settle_at)
        for id in legs - collections.Counter(id for _, id, change in told if change == "settled"):
            s.object("a leg settled, and no member was told", id)
        for (index, id, _), events in sorted(told.items()):
            s.take_marks(marks, index)
            s.judge_sets(sets, index)
            s.change(id, [member for member, _ in events], [event for _, event in events])
        s.take_marks(marks, 2**32)
        s.judge_sets(sets, 2**32)

    def judge_sets(s, sets, next_index):
        while sets and sets[0][0] < next_index:
            for id in s.gains.left_out(sets.popleft()[1], s.cover.between):
                s.object("a gain was paid before a loss", id)

    def take_marks(s, marks, last_index):
        while marks and marks[0][0] <= last_index:
            _, member, id, mark = marks.popleft()
            s.debts[id].marks[member] = mark

    def change(s, id, members, events):
        debt = s.debts.get(id)
        change = events[0]["change"]
        if not debt or debt.ended:
            return s.object("more moved than was owed" if change == "settled" else "an event of no obligation", id)
        if members != sorted(debt.members()) or any(it["obligation"] != events[0]["obligation"] for it in events):
            s.object("the two members were not told the same", id)
        if change == "due":
            debt.due = s.block
            s.seen["nets of several trades"] += events[0]["obligation"]["trades"] > 1 and s.counts(id)
        if change == "settled":
            s.move(id, debt, [posting for it in events for posting in it["postings"]], is_end(events[0]))
        giving_up = {member for member, mark in debt.marks.items() if mark == WAIVED or mark and not debt.is_net}
        if change == "waived" and giving_up != debt.members() and not debt.marks.get(s.cover.survivor(debt.members())) or change == "lapsed" and (not debt.due or s.block["time"] < debt.due["time"] + 90 * DAY):
            s.object("an obligation ended without both members", id)
        debt.ended = is_end(events[0])
        s.cover.change(id, change, events[0]["index"] in s.sure)

    def move(s, id, debt, postings, ends):
        moved = collections.Counter()
        supplies = collections.Counter()
        for account, _, asset, amount in postings:
            moved[account, asset] += amount
            supplies[asset] += amount
        if not debt.due or debt.due["h"] >= s.block["h"] or debt.due["time"] < debt.settle_at:
            s.object("something moved before its date", id)
        if any(supplies.values()):
            s.object("a supply was not kept", id, postings=postings)
        if any(not min(0, debt.owed[key]) <= amount <= max(0, debt.owed[key]) for key, amount in moved.items()):
            s.object("more moved than was owed", id, postings=postings)
        # The same share of every amount moves, but for less than one unit of one of them.
        if any(abs(moved[a] * debt.owed[b] - moved[b] * debt.owed[a]) >= max(1, abs(debt.owed[a]), abs(debt.owed[b])) or debt.owed[a] and moved[b] and not moved[a] for a in debt.owed for b in debt.owed):
            s.object("one leg moved without the other", id, postings=postings)
        debt.owed.subtract(moved)
        if ends and any(debt.owed.values()):
            s.object("an obligation ended without both members", id)
        s.seen["parts"] += not ends and s.counts(id)
        s.seen["orderly trades settled"] += min(debt.owed)[0] in ORDERLY
        s.seen["honest nets settled"] += max(debt.owed)[0] in invariant.HONEST


# ---- Faults to plant in a record ----

def rewrite(record, change, test, alter):
    """Alters one change alike for both members and in every copy of its block, as a fault of all validators would."""
    def blocks(it): return [block for block in it["blocks"] if "notices" in block] if it.get("a") == "page" else []
    found = [(block["h"], event) for it in record for block in blocks(it) for notice in block["notices"] for event in events_of(notice) if event.get("change") == change and test(event)]
    h, chosen = found[len(found) // 2]
    for at in [at for at, it in enumerate(record) if any(block["h"] == h for block in blocks(it))]:
        record[at] = copy.deepcopy(record[at])
        for notice in [notice for block in blocks(record[at]) if block["h"] == h for notice in block["notices"]]:
            for event in [it for it in events_of(notice) if it.get("obligation") == chosen["obligation"] and it["change"] == change]:
                alter(events_of(notice), event)


def settlement(alter):
    return lambda record: rewrite(record, "settled", lambda it: len({asset for _, _, asset, _ in it["postings"]}) == 2 and is_end(it), alter)


def settle_twice(events, event): events.append(event | dict(index=event["index"] + 1))
def drop_cash(events, event): event["postings"] = [it for it in event["postings"] if it[2] == event["obligation"]["asset"]]
def mint(events, event): event["postings"][0][3] += 1
def settle_at_once(events, event): event["change"] = "settled"
def end_alone(events, event): event["change"] = "waived"
def hiding(accounts): return lambda record: rewrite(record, "settled", lambda event: event["obligation"]["accounts"][1] in accounts and is_end(event), list.remove)
def is_a_bare_loss(event): return (it := event["obligation"])["accounts"] == [gains.HOUSE, gains.MEMBERS[0] + 100] and not it["quantity"]


PLANTS = [
    ("P11 more moved than was owed", settlement(settle_twice)),
    ("P10 notices differ", settlement(settle_twice)),
    ("P11 one leg moved", settlement(drop_cash)),
    ("P11 a supply", settlement(mint)),
    ("P11 something moved before", lambda record: rewrite(record, "due", bool, settle_at_once)),
    ("P11 an obligation ended without", lambda record: rewrite(record, "marked", lambda it: not all(it["obligation"]["marks"]), end_alone)),
    ("P11 a leg settled", settlement(list.remove)),
    ("P11 a gain was paid", lambda record: rewrite(record, "settled", is_a_bare_loss, list.remove)),
    ("the settlers left", hiding(ORDERLY)),
]
