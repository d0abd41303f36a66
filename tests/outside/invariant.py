"""Judges the promise of cover from nothing but certified results and events, after each block. It keeps no rooms and knows
no outcome's reason, so that a fault which the documents share with the product does not pass."""
import collections

from wire import *

HOUSE = 420
GANG = [421, 422, 423]
HONEST = [424, 425]  # their nets with the house are funded and covered, and are left to the settlers
EXACT = 426  # it takes all of its cover, to the unit
ACCOUNTS = [HOUSE, *GANG, *HONEST, EXACT]
NO_PRICE = (0, 2**64 - 1, 0)


class Terms:
    """All that the creditors and the governors have laid down."""

    def __init__(s):
        s.credits = {}  # by creditor and debtor
        s.prices = collections.defaultdict(dict)
        s.good_until = collections.Counter()
        s.strict = set()  # the members that require lines
        s.survivors = {}  # by the set of two members

    def price(s, creditor, asset):
        return s.prices[creditor].get(asset, NO_PRICE)

    def worth(s, creditor, gains):
        return sum(amount * s.price(creditor, asset)[amount < 0] for asset, amount in gains)


def gains_of(debt, member):
    return [(asset, amount) for (account, asset), amount in debt.owed.items() if account % 100 == member]


class Invariant:
    """`debts` are those of an Audit, which tells it of each block."""

    def __init__(s, debts, flag, seen):
        s.flag = flag
        s.seen = seen
        s.debts = debts
        s.between = collections.defaultdict(set)  # the obligations that have not ended, by the set of two members
        s.terms = Terms()
        s.numbers = collections.Counter()
        s.pledged = collections.defaultdict(collections.Counter)  # by line, and then by account and asset

    def object(s, rule, **more):
        s.flag("P12 cover: " + rule, {}, h=s.block["h"], **more)

    def cover(s, line):
        creditor, debtor = line
        pledges = [(asset, quantity) for (_, asset), quantity in s.pledged[line].items()]
        owed = [gain for id in s.between[frozenset(line)] for gain in gains_of(s.debts[id], debtor)]
        return s.terms.credits[line] + s.terms.worth(creditor, pledges + owed)

    def begin(s, block):
        s.block = block
        s.before = {line: s.cover(line) for line in s.terms.credits if frozenset(line) not in s.terms.survivors}
        s.forgiven = collections.Counter()
        s.changes = []
        s.seen["lines under a margin call"] += sum(cover < 0 for cover in s.before.values())

    def survivor(s, members):
        return s.terms.survivors.get(frozenset(members))

    def trade(s, id):
        members = s.debts[id].members()
        s.between[frozenset(members)].add(id)
        if s.survivor(members) is not None:
            s.object("a trade entered during a close-out", id=id)
        for line in [(one, other) for one in members for other in members - {one}]:
            if line in s.terms.credits:
                s.seen["trades on a line"] += 1
                if s.block["time"] > s.terms.good_until[line[0]]:
                    s.object("a trade entered at prices that had expired", id=id)
            elif line[0] in s.terms.strict:
                s.object("a trade entered without the line that a member requires", id=id)

    def change(s, id, change, is_sure):
        """`is_sure` says that its transaction could not have left it standing, and so may have been paid for."""
        debt = s.debts[id]
        members = debt.members()
        lines = [line for line in s.before if set(line) == members]
        if change == "settled" and s.survivor(members) is not None:
            s.object("an obligation settled during a close-out", id=id)
        if change == "lapsed" and lines:
            s.object("an obligation on a line lapsed", id=id)
        s.seen["legs settled on a line"] += change == "settled" and bool(lines)
        s.seen["obligations ended by a survivor"] += change == "waived" and s.survivor(members) is not None
        for creditor, debtor in lines if change == "waived" and not is_sure else ():
            s.forgiven[creditor, debtor] += max(0, s.terms.worth(creditor, gains_of(debt, debtor)))
        if debt.ended:
            s.between[frozenset(members)].discard(id)

    def transaction(s, kind, row, parties):
        """One that has succeeded."""
        if kind == PLEDGE:
            account, creditor, asset, quantity = row
            pledged = s.pledged[creditor, account % 100]
            pledged[account, asset] += quantity
            if sum(amount for (_, other), amount in pledged.items() if other == asset) > s.terms.price(creditor, asset)[2]:
                s.object("more was pledged than its creditor accepts", row=row)
        elif kind == RELEASE:
            account, creditor, asset, quantity, to = row
            survivor = s.survivor([creditor, account % 100])
            s.pledged[creditor, account % 100][account, asset] -= quantity
            s.seen["pledges released" if survivor is None else "pledges taken by a survivor"] += 1
            is_entitled = to == account if survivor is None else to % 100 == survivor
            if not is_entitled or to % 100 not in parties or s.pledged[creditor, account % 100][account, asset] < 0:
                s.object("a pledge went to another than its owner or the survivor", row=row)
        elif kind in (LINE, REQUIRE, PRICES, PROPOSE):
            s.changes.append((kind, row))

    def end(s):
        for line, before in s.before.items():
            s.seen["covers judged"] += 1
            is_current = s.block["time"] <= s.terms.good_until[line[0]]
            least = min(before, 0 if is_current else before) - (max(0, before) >> 62)
            after = s.cover(line) + s.forgiven[line]
            s.seen["covers that a block took to nothing"] += before > 0 == after
            if after < least:
                s.object("a block took more than there was", line=line, before=before, after=after)
        for kind, row in s.changes:
            s.lay_down(kind, row)
        for pair in list(s.terms.survivors):
            lines = [(one, other) for one in pair for other in pair - {one}]
            if not s.between[pair] and not any(+s.pledged[line] for line in lines):
                s.seen["close-outs finished"] += 1
                del s.terms.survivors[pair]
                for line in lines:
                    s.terms.credits.pop(line, None)

    def lay_down(s, kind, row):
        terms = s.terms
        if kind == LINE:
            member, other, credit, _ = row
            terms.credits.pop((member, other), None)
            if credit is not None:
                terms.credits[member, other] = credit
        elif kind == REQUIRE:
            terms.strict.add(row[0]) if row[1] else terms.strict.discard(row[0])
        elif kind == PRICES:
            member, number, terms.good_until[row[0]], quotes, removed = row
            s.numbers[member] += 1
            if number != s.numbers[member]:
                s.object("an update of prices overtook another", member=member, number=number)
            terms.prices[member].update({asset: price for asset, *price in quotes})
            for asset in removed:
                terms.prices[member].pop(asset, None)
        elif (decision := Wire(bytes.fromhex(row[0]), None)).int() == CLOSE_OUT:
            defaulter, survivor = decision.int(), decision.int()
            terms.survivors[frozenset([defaulter, survivor])] = survivor


# ---- Faults to plant in a record ----

def altering(kind, alter):
    """Every transaction of this kind says something else than the validators saw."""
    def plant(record):
        for at, e in enumerate(record):
            if e["k"] == "envelope" and any(row[0] % LINKED == kind for row in e["rows"]):
                record[at] = e | dict(rows=[[row[0], *alter(*row[1:])] if row[0] % LINKED == kind else row for row in e["rows"]])
    return plant


def another_survivor(decision, *rest):
    wire = Wire(bytes.fromhex(decision), None)
    if wire.int() != CLOSE_OUT:
        return decision, *rest
    defaulter, survivor = wire.int(), wire.int()
    return uv(CLOSE_OUT, survivor, defaulter).hex(), *rest


PLANTS = [
    ("P12 cover: a block took more", altering(LINE, lambda member, other, credit, existing: (member, other, credit if credit is None else credit - 1, existing))),
    ("P12 cover: a block took more", altering(PLEDGE, lambda account, creditor, asset, quantity: (account, creditor, asset, quantity // 2))),
    ("P12 cover: a trade entered at prices", altering(PRICES, lambda member, number, until, *rest: (member, number, until - DAY, *rest))),
    ("P12 cover: a trade entered without", altering(LINE, lambda member, other, credit, existing: (member, other, None if other == HONEST[0] % 100 else credit, existing))),
    ("P12 cover: an update of prices", altering(PRICES, lambda member, number, *rest: (member, number + number % 2, *rest))),
    ("P12 cover: more was pledged", altering(PRICES, lambda member, number, until, quotes, removed: (member, number, until, [[*quote[:3], 0] for quote in quotes], removed))),
    ("P12 cover: a pledge went", altering(PROPOSE, another_survivor)),
]
