"""The amended rules of cover, and a judge that works them out from nothing.

Account `a` belongs to member `a % 100`. Lines are between members, and no obligation knows of them.
Keys, mandates, quotas and work are left out, and `uncovered` stands for `mandate_exceeded`.
`weak` names a mend to take back, so that a search can show that it would notice.
"""

from collections import Counter
from typing import NamedTuple

from judge import check, position, supplies
from rules import LAPSE, STOPPED, WAIVED, Ledger, Refused, Waive, member, require

NO_PRICE = (0, 2**64 - 1, 0)


class Credit(NamedTuple):
    """`line`. A credit of None removes the line."""

    creditor: int
    debtor: int
    credit: int | None


class OnlyLines(NamedTuple):
    member: int


class Quotes(NamedTuple):
    member: int
    number: int
    good_until: int
    quotes: tuple  # of (asset, bid, ask, the most that a line may pledge)


class Last(NamedTuple):
    """`waived` with `last`."""

    account: int
    id: tuple


def pair(one, other):
    return tuple(sorted([member(one), member(other)]))


class Amended(Ledger):
    def __init__(self, version=3, weak=None):
        super().__init__(version, weak)
        self.only_lines, self.suspended = set(), set()
        self.survivors = {}  # by pair of members
        self.renewed = {}  # when an obligation last got another 90 days
        # `pledged` is by (creditor, the debtor's account, asset). `sums` is kept for every pair of members.

    def quote(self, creditor, asset):
        return self.quotes.get((creditor, asset), NO_PRICE)

    def worth(self, creditor, owed):
        total = 0
        for source, _, asset, amount in owed.debts():
            bid, ask, _ = self.quote(creditor, asset)
            total += amount * bid if member(source) == creditor else -amount * ask
        return total

    def secured(self, owed):
        low, high = member(owed.low), member(owed.high)
        return [way for way in [(low, high), (high, low)] if way in self.lines]

    def survivor(self, owed):
        return self.survivors.get(pair(owed.low, owed.high))

    def pledged_on(self, way, asset):
        places = self.pledged.items()
        return sum(n for (c, a, s), n in places if (c, member(a), s) == (*way, asset))

    def block(self, groups, now=None):
        self.now = self.now if now is None else now
        self.spent, self.numbers = Counter(), {}
        self.taken, self.later, self.terms, outcomes = set(), [], [], []
        for group in groups:
            names = ["balances", "pledged", "used", "spent", "numbers", "taken", "later", "terms"]
            before = {name: getattr(self, name).copy() for name in names}
            self.group = group if isinstance(group, list) else [group]
            try:
                for it in self.group:
                    getattr(self, "run_" + type(it).__name__.lower())(it)
                outcomes.append("ok")
            except Refused as refusal:
                vars(self).update(before)
                outcomes.append(refusal.args[0])
        for record, *arguments in self.later:
            record(*arguments)
        self.take_turns()
        self.before_terms()
        for record, *arguments in self.terms:
            record(*arguments)
        self.forget_close_outs()
        del self.taken, self.later, self.terms
        return outcomes

    def take(self, way, amount, kind):
        """A counter of 64 bits, made only for a line that the block names."""
        room = max(self.cover[way], 0) if self.is_fresh(way[0]) else 0
        unit = 2 ** max(0, room.bit_length() - 63)
        if self.weak != f"no check of a {kind}":
            self.spent[way] += -(-max(amount, 0) // unit)
            require(self.spent[way] <= -(-room // unit), "uncovered")

    def run_book(self, it):
        trade, old = it.owed(), self.owed.get(it.id)
        seller, buyer = member(it.seller), member(it.buyer)
        require(not self.suspended & {seller, buyer}, "suspended")
        require(it.at > self.now if trade.is_net else not old, "net_closed")
        require(not self.frozen & {*it[:2]} and not (old and STOPPED in old.marks), "frozen")
        require(self.survivor(trade) is None, "frozen")
        for way in [(seller, buyer), (buyer, seller)] * (seller != buyer):
            is_strict = way[0] in self.only_lines and self.weak != "strangers may trade"
            require(way in self.lines or not is_strict, "uncovered")
        for way in self.secured(trade):
            require(self.is_fresh(way[0]), "uncovered")
            self.take(way, -self.worth(way[0], trade), "trade")
        self.later.append((self.record_book, it.id, trade))

    def run_settle(self, it):
        for id, _ in it.legs:
            require(not self.suspended & {*pair(*id[:2])}, "suspended")
        super().run_settle(it)

    def run_waive(self, it):
        """A group with both members' marks ends what is due, and takes its worth once."""
        rows = [w for w in self.group if isinstance(w, Waive) and w.id == it.id and w.mark]
        owed = self.owed.get(it.id)
        ends = owed and it.mark and len({w.account for w in rows}) == 2
        ends = ends and (owed.due_since is not None or not owed.is_net)
        super().run_waive(it._replace(mark=WAIVED) if ends else it)
        if ends and it == rows[0]:
            self.take_for_ending(owed)

    def run_last(self, it):
        super().run_waive(Waive(*it, WAIVED))
        owed = self.owed[it.id]
        other = owed.marks[it.account == owed.low]
        require(other == WAIVED or other and not owed.is_net, "not_marked")
        self.take_for_ending(owed)

    def take_for_ending(self, owed):
        for way in self.secured(owed) * (self.survivor(owed) is None):
            self.take(way, self.worth(way[0], owed), "close-out group")

    def run_credit(self, it):
        require(self.version >= 3 and it.creditor != it.debtor, "malformed")
        self.terms.append((self.record_credit, it))

    def run_onlylines(self, it):
        self.terms.append((self.only_lines.add, it.member))

    def run_quotes(self, it):
        require(self.version >= 3 and all(0 <= q[1] <= q[2] for q in it.quotes), "malformed")
        last = self.numbers.get(it.member, self.lists.get(it.member, (0, 0))[0])
        require(it.number == last + 1, "out_of_turn")
        self.numbers[it.member] = it.number
        self.terms.append((self.record_quotes, it))

    def run_pledge(self, it):
        way = (it.creditor, member(it.debtor))
        require(way in self.lines and pair(*way) not in self.survivors, "no_line")
        require(it.debtor not in self.frozen, "frozen")
        bid, _, most = self.quote(it.creditor, it.asset)
        require(self.pledged_on(way, it.asset) + it.amount <= most, "not_accepted")
        require(self.balances[it.debtor, it.asset] >= it.amount, "insufficient")
        self.balances[it.debtor, it.asset] -= it.amount
        self.pledged[it[:3]] += it.amount
        self.later.append((self.add_cover, way, bid * it.amount))

    def run_release(self, it):
        way, place = (it.creditor, member(it.debtor)), it[1:4]
        survivor = self.survivors.get(pair(*way))
        require(member(it.signer) == (way[1] if survivor is None else survivor), "unauthorized")
        require(not self.suspended & ({*way} if survivor is None else {survivor}), "suspended")
        require(self.pledged[place] >= it.amount, "insufficient")
        value = self.quote(it.creditor, it.asset)[0] * it.amount
        if way in self.lines:
            if survivor is None:
                self.take(way, value, "release")
            self.later.append((self.add_cover, way, -value))
        self.pledged[place] -= it.amount
        self.balances[it.signer, it.asset] += it.amount

    def run_closeout(self, it):
        both = pair(*it)
        require(both in self.lines or both[::-1] in self.lines or self.has_pledges(both), "no_line")
        self.terms.append((self.survivors.__setitem__, both, it.survivor))

    def has_pledges(self, both):
        return any(n and pair(*place[:2]) == both for place, n in self.pledged.items())

    def put(self, id, new):
        for owed, times in [(self.owed.pop(id, None), -1), (new, 1)]:
            if owed:
                self.counts[pair(owed.low, owed.high)] += times
                for source, to, asset, amount in owed.debts():
                    self.sums[member(source), member(to), asset] += times * amount
                for way in self.secured(owed):
                    self.cover[way] += times * self.worth(way[0], owed)
        if new:
            self.owed[id] = new

    def is_given_up(self, owed):
        if owed.is_net and owed.due_since is None and self.weak != "an open net ends at once":
            return False
        marks = zip(map(member, owed[:2]), owed.marks)
        if any(mark and it == self.survivor(owed) for it, mark in marks):
            return True
        is_strict = owed.is_net and self.version >= 3
        return owed.marks == (WAIVED, WAIVED) if is_strict else all(owed.marks)

    def record_mark(self, id, side, mark):
        if owed := self.owed.get(id):
            marks = (mark, owed.marks[1]) if side == 0 else (owed.marks[0], mark)
            self.keep_or_end(id, owed._replace(marks=marks))

    def keep_or_end(self, id, owed):
        if self.is_given_up(owed):
            self.on_waived((id, owed))
        self.put(id, None if self.is_given_up(owed) else owed)

    def take_turns(self):
        for id, owed in list(self.owed.items()):
            if owed.due_since is None and owed.at <= self.now:
                self.keep_or_end(id, owed._replace(due_since=self.now))
            elif owed.due_since is not None:
                if self.renewed.get(id, owed.due_since) + LAPSE <= self.now:
                    if self.secured(owed) and self.weak != "a line's obligations lapse":
                        self.renewed[id] = self.now
                    else:
                        self.put(id, None)

    def record_credit(self, it):
        """A new line values the pair's sums, and looks at no obligation."""
        way = creditor, debtor = it[:2]
        if it.credit is None:
            self.lines.pop(way, None)
            self.cover.pop(way, None)
            return
        if way not in self.lines:
            self.lines[way] = self.cover[way] = 0
            assets = {place[2] for place in [*self.sums, *self.pledged]}
            for asset in assets:
                self.reprice(way, asset, (0, 0), self.quote(creditor, asset))
        self.cover[way] += it.credit - self.lines[way]
        self.lines[way] = it.credit

    def reprice(self, way, asset, old, new):
        gets = self.sums[*way, asset] + self.pledged_on(way, asset)
        gives = self.sums[*way[::-1], asset]
        self.cover[way] += (new[0] - old[0]) * gets - (new[1] - old[1]) * gives

    def record_quotes(self, it):
        self.lists[it.member] = (it.number, it.good_until)
        for asset, *new in it.quotes:
            for way in self.lines:
                if way[0] == it.member:
                    self.reprice(way, asset, self.quote(it.member, asset), new)
            self.quotes[it.member, asset] = tuple(new)
            if tuple(new) == NO_PRICE:
                del self.quotes[it.member, asset]

    def forget_close_outs(self):
        for both in list(self.survivors):
            if not self.counts[both] and not self.has_pledges(both):
                del self.survivors[both]
                for way in (both, both[::-1]):
                    self.record_credit(Credit(*way, None))


def held(ledger, way):
    """(asset, what the debtor is to get or has pledged), from the obligations themselves."""
    found = [(s, n) for (c, a, s), n in ledger.pledged.items() if (c, member(a)) == way]
    for owed in ledger.owed.values():
        if pair(owed.low, owed.high) == pair(*way):
            found += position(owed, owed.low if member(owed.low) == way[1] else owed.high)
    return found


def valued(ledger, creditor, amounts):
    return sum(n * ledger.quotes.get((creditor, s), NO_PRICE)[n < 0] for s, n in amounts)


def cover(ledger, way):
    return ledger.lines[way] + valued(ledger, way[0], held(ledger, way))


def loss(ledger, way, true):
    return max(0, -sum(true[asset] * amount for asset, amount in held(ledger, way)))


def closes_out(group, id):
    rows = [it for it in group if type(it) in (Waive, Last) and it.id == id]
    return Last in map(type, rows) or len({it.account for it in rows if it.mark}) == 2


class Checked(Amended):
    """Only a gain that marks outside a close-out group have ended is added back."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.gone = set()

    def block(self, groups, now=None, true=None):
        live = [way for way in self.lines if pair(*way) not in self.survivors]
        self.began, self.forgiven = {way: cover(self, way) for way in live}, Counter()
        supply, owed, lined = supplies(self), self.owed.copy(), {pair(*way) for way in self.lines}
        strangers = set(self.only_lines), set(self.lines)
        self.waived, self.ended = [], set()
        outcomes = super().block(groups, now)
        done = [g if isinstance(g, list) else [g] for g, o in zip(groups, outcomes) if o == "ok"]
        for group in done:
            for it in group:
                self.ended |= {id for id, _ in getattr(it, "legs", ())}
        for way, (least, after) in self.began.items():
            for id, worth in self.waived_worths.get(way, []):
                was_open = owed[id].is_net and owed[id].due_since is None
                if was_open or not any(closes_out(group, id) for group in done):
                    after += max(0, worth)
            check(after >= least, "I: a line was uncovered")
        for id in self.owed.keys() - owed.keys():
            check(id not in self.gone, "VI: an id has returned")
            for way in [pair(*id[:2]), pair(*id[:2])[::-1]]:
                is_stranger = way[0] in strangers[0] and way not in strangers[1]
                check(not is_stranger or way[0] == way[1], "IV: a trade has bypassed the lines")
        for id in owed.keys() - self.owed.keys():
            self.gone.add(id)
            check(id in self.ended or pair(*id[:2]) not in lined, "IV: an obligation has left its line")
            is_open = owed[id].is_net and owed[id].at > self.now
            check(not is_open, "VI: a net has ended while it could take trades")
        check(supplies(self) == supply, "V: a supply changed")
        for way in self.lines:
            check(self.cover[way] == cover(self, way), "V: a running sum is wrong")
        return outcomes

    def on_waived(self, it):
        self.waived.append(it)

    def before_terms(self):
        self.waived_worths = {}
        for id, owed in self.waived:
            self.ended.add(id)
            for way in self.began:
                if pair(*way) == pair(owed.low, owed.high):
                    debtor = owed.low if member(owed.low) == way[1] else owed.high
                    worth = valued(self, way[0], position(owed, debtor))
                    self.waived_worths.setdefault(way, []).append((id, worth))
        for way, began in self.began.items():
            least = min(0, began) - (max(0, began) >> 62) if self.is_fresh(way[0]) else began
            self.began[way] = (least, cover(self, way))
