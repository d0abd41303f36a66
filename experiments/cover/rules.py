"""The first design of cover as running code, beside the rules of protocol 2 that it touches.

All amounts are integers. Account `a` belongs to member `a % 100`, and a time is in hours.
Anybody may send a `Settle`, which is the worst that a settler can be. Keys, suspension and
the quotas of memory are left out. `weak` names rules to break, so that a search can show
that it would notice.
"""

from collections import Counter
from typing import NamedTuple

DAY = 24
LAPSE = 90 * DAY
UNLIMITED, CLOSED = "unlimited", "closed"
WAIVED, STOPPED = "waived", "stopped"
MOST_ROOM = 2**64 - 1
# Work, and the bytes that SU14 measured: 3.1 MB of blocks and 14.7 MB of events for 100,000 nets.
BOOK_WORK, OPENING_WORK, BOOK_BYTES, TURN_BYTES = 64, 512, 31, 147


def member(account):
    return account % 100


def sign(number):
    return (number > 0) - (number < 0)


class Owed(NamedTuple):
    """`low` owes `high` the quantity, and `high` owes `low` the cash."""

    low: int
    high: int
    asset: int
    currency: int
    at: int
    quantity: int
    cash: int
    is_net: bool
    on_line: bool = False
    due_since: int | None = None
    marks: tuple = (None, None)

    def debts(self):
        """(from, to, asset, amount), with every amount above 0."""
        for one, other, asset, amount in [
            (self.low, self.high, self.asset, self.quantity),
            (self.high, self.low, self.currency, self.cash),
        ]:
            if amount:
                yield (one, other, asset, amount) if amount > 0 else (other, one, asset, -amount)

    @property
    def size(self):
        return abs(self.quantity or self.cash)

    def part(self, part):
        """What a part moves, by the rule of protocol 2."""
        if part in (0, self.size):
            return self
        cash = -(-abs(self.cash) * part // max(self.size, 1))
        if part > self.size or 100 * part < self.size:
            return None
        if abs(self.cash) * part % self.size and cash < 1000:
            return None
        return self._replace(quantity=sign(self.quantity) * part, cash=sign(self.cash) * cash)

    def plus(self, other, times=1):
        return self._replace(
            quantity=self.quantity + times * other.quantity, cash=self.cash + times * other.cash
        )


class Line(NamedTuple):
    """One account's terms for another. It is kept under (creditor, debtor)."""

    secured: bool
    credit: int = 0
    closed: bool = False
    survivor: int | None = None


class Transfer(NamedTuple):
    source: int
    to: int
    asset: int
    amount: int


class Trade(NamedTuple):
    seller: int
    buyer: int
    asset: int
    quantity: int
    cash: int


class Book(NamedTuple):
    """With a `name` it stands for the match of two dated instructions that are not netted."""

    seller: int
    buyer: int
    asset: int
    quantity: int
    currency: int
    cash: int
    at: int
    name: int | None = None

    @property
    def id(self):
        return (*sorted(self[:2]), self.asset, self.currency, self.at, self.name or 0)

    def owed(self):
        way = 1 if self.seller < self.buyer else -1
        return Owed(*self.id[:5], way * self.quantity, way * self.cash, self.name is None)


class Settle(NamedTuple):
    legs: tuple  # of (id, part)


class Waive(NamedTuple):
    account: int
    id: tuple
    mark: str | None


class SetLine(NamedTuple):
    creditor: int
    debtor: int
    credit: int | str


class Prices(NamedTuple):
    member: int
    as_of: int
    good_until: int
    quotes: tuple  # of (asset, bid, ask)


class Pledge(NamedTuple):
    creditor: int
    debtor: int
    asset: int
    amount: int


class Release(NamedTuple):
    signer: int  # an account, which also gets the asset
    creditor: int
    debtor: int
    asset: int
    amount: int


class CloseOut(NamedTuple):
    """The governors' decision."""

    survivor: int
    defaulter: int


class Refused(Exception):
    pass


def require(condition, outcome):
    if not condition:
        raise Refused(outcome)


class Ledger:
    def __init__(self, version, weak=None):
        self.version, self.weak, self.now = version, weak, 0
        self.balances, self.frozen, self.owed = Counter(), set(), {}
        self.lines = {}
        self.pledged = Counter()  # (creditor, debtor, asset); held in the debtor's account
        self.quotes, self.lists = {}, {}  # (member, asset): (bid, ask); member: (as_of, good_until)
        self.limits, self.used = {}, Counter()  # a venue's mandates: cash for a day, by member
        self.work = self.disk = 0
        # These three follow from the rest. They are not hashed, and a snapshot has none of them.
        self.sums = Counter()  # (from, to, asset), over the obligations on a line
        self.counts = Counter()  # (low, high)
        self.cover = {}  # (creditor, debtor)

    def copy(self):
        twin = object.__new__(type(self))
        twin.__dict__ = {k: v.copy() if hasattr(v, "copy") else v for k, v in vars(self).items()}
        return twin

    # Worth.

    def quote(self, creditor, asset):
        found = self.quotes.get((member(creditor), asset))
        require(found or self.weak == "no price counts as 0", "no_price")
        return found or (0, 0)

    def worth(self, creditor, owed):
        """To the debtor: what it is to get at the bid, less what it is to give at the ask."""
        total = 0
        for source, _, asset, amount in owed.debts():
            bid, ask = self.quote(creditor, asset)
            total += amount * bid if source == creditor else -amount * ask
        return total

    def secured(self, owed):
        ways = [(owed.low, owed.high), (owed.high, owed.low)] if owed.on_line else []
        return [way for way in ways if self.lines[way].secured]

    def is_fresh(self, creditor):
        good_until = self.lists.get(member(creditor), (0, -1))[1]
        return self.now <= good_until or self.weak == "prices never expire"

    def is_open(self, one, other):
        lines = [self.lines.get(way) for way in [(one, other), (other, one)]]
        return all(line and not line.closed for line in lines)

    def survivor(self, owed):
        return self.lines[owed.low, owed.high].survivor if owed.on_line else None

    # A block.

    def block(self, groups, now=None):
        """Each group is a transaction, or a list of linked ones. Returns their outcomes."""
        self.now = self.now if now is None else now
        self.room = {
            way: min(max(cover, 0), MOST_ROOM) if self.is_fresh(way[0]) else 0
            for way, cover in self.cover.items()
        }
        self.taken, self.later, self.terms, outcomes = set(), [], [], []
        for group in groups:
            names = ["balances", "pledged", "used", "room", "taken", "later", "terms"]
            before = {name: getattr(self, name).copy() for name in names}
            try:
                for it in group if isinstance(group, list) else [group]:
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
        self.drop_closed_lines()
        del self.room, self.taken, self.later, self.terms
        return outcomes

    def before_terms(self):
        """Where a judge can look: the block is recorded, but for its prices and lines."""

    def take(self, way, amount, kind):
        """THE RULE. The room is a scratch counter that is debited, and never read or credited."""
        if self.weak == f"no check of a {kind}":
            return
        require(amount <= self.room[way], "uncovered")
        if self.weak != "each transaction gets all the room":
            self.room[way] -= max(amount, 0)

    def move(self, source, to, asset, amount):
        require(self.balances[source, asset] >= amount, "insufficient")
        self.balances[source, asset] -= amount
        self.balances[to, asset] += amount

    def charge_mandate(self, account, cash, at):
        limit = self.limits.get(member(account))
        counts = [("signed", self.now // DAY)] + [("due", at // DAY)] * (self.version >= 3)
        for count in counts if limit is not None else []:
            self.used[member(account), *count] += cash
            require(self.used[member(account), *count] <= limit, "mandate_exceeded")

    # Transactions.

    def run_transfer(self, it):
        require(not self.frozen & {it.source, it.to}, "frozen")
        self.move(*it)

    def run_trade(self, it):
        self.charge_mandate(it.buyer, it.cash, self.now)
        self.run_transfer(Transfer(it.seller, it.buyer, it.asset, it.quantity))
        self.run_transfer(Transfer(it.buyer, it.seller, 0, it.cash))

    def run_book(self, it):
        trade, old = it.owed(), self.owed.get(it.id)
        require(it.at > self.now if trade.is_net else not old, "net_closed")
        require(not self.frozen & {*it[:2]} and not (old and STOPPED in old.marks), "frozen")
        if self.version >= 3:
            is_guarded = any(line.secured and way[0] in it[:2] for way, line in self.lines.items())
            if self.weak == "only nets and known accounts need a line":
                is_guarded = self.is_open(it.seller, it.buyer)
            if member(it.seller) != member(it.buyer) and (trade.is_net or is_guarded):
                require(self.is_open(it.seller, it.buyer), "unauthorized")
                require(not old or old.on_line, "net_closed")
                trade = trade._replace(on_line=True)
        if trade.is_net:
            self.charge_mandate(it.buyer, it.cash, it.at)
        for way in self.secured(trade):
            require(self.is_fresh(way[0]), "no_price")
            change = self.worth(way[0], trade)
            if old and self.weak == "a trade is valued against its net":
                change = self.worth(way[0], old.plus(trade)) - self.worth(way[0], old)
            self.take(way, -change, "trade")
        self.later.append((self.record_book, it.id, trade))

    def run_settle(self, it):
        ids = [id for id, _ in it.legs]
        require(0 < len(set(ids)) == len(ids) <= 1000, "malformed")
        gains, takes = Counter(), Counter()
        for id, part in it.legs:
            owed = self.owed.get(id)
            require(owed, "unknown_obligation")
            require(owed.due_since is not None, "not_due")
            moved = owed.part(part)
            require(moved, "bad_part")
            require(STOPPED not in owed.marks and self.survivor(owed) is None, "frozen")
            require(not self.frozen & {owed.low, owed.high}, "frozen")
            require(not self.taken & {(id, 0), (id, 1)}, "obligation_taken")
            self.taken |= {(id, 0), (id, 1)}
            for source, to, asset, amount in moved.debts():
                gains[source, asset] -= amount
                gains[to, asset] += amount
            for way in self.secured(owed):
                takes[way] += self.worth(way[0], moved)
            self.later.append((self.record_settle, id, moved))
        for place, gain in gains.items():
            self.balances[place] += gain
            require(self.balances[place] >= 0, "insufficient")
        for way, amount in takes.items():
            self.take(way, amount, "settle")

    def run_waive(self, it):
        owed = self.owed.get(it.id)
        require(owed, "unknown_obligation")
        require(it.account in owed[:2], "unauthorized")
        require(it.mark != WAIVED or not owed.is_net or owed.due_since is not None, "not_due")
        side = owed[:2].index(it.account)
        require(owed.marks[side] != it.mark, "already_marked")
        sides = {(it.id, side)} if it.mark else {(it.id, 0), (it.id, 1)}
        require(not self.taken & sides, "obligation_taken")
        self.taken |= sides
        self.later.append((self.record_mark, it.id, side, it.mark))

    def run_setline(self, it):
        require(self.version >= 3 and member(it.creditor) != member(it.debtor), "malformed")
        way = it[:2]
        old = self.lines.get(way)
        require((way, "line") not in self.taken, "line_in_use")
        self.taken.add((way, "line"))
        if it.credit == CLOSED:
            require(old, "no_line")
            new = old._replace(closed=True, credit=0)
        else:
            new = Line(False) if it.credit == UNLIMITED else Line(True, it.credit)
            require(not old or old.secured == new.secured and old.survivor is None, "line_in_use")
        self.terms.append((self.record_line, way, new))

    def run_prices(self, it):
        require(self.version >= 3 and all(0 <= b <= a for _, b, a in it.quotes), "malformed")
        posted = [args[0] for _, *args in self.terms if isinstance(args[0], Prices)]
        earlier = [other.as_of for other in posted if other.member == it.member]
        latest = max([self.lists.get(it.member, (0, 0))[0], *earlier])
        require(latest <= it.as_of <= self.now, "out_of_date")
        self.terms.append((self.record_prices, it))

    def run_pledge(self, it):
        line = self.lines.get(it[:2])
        require(line and line.secured and line.survivor is None, "no_line")
        require(it.debtor not in self.frozen, "frozen")
        bid, _ = self.quote(it.creditor, it.asset)
        require(self.balances[it.debtor, it.asset] >= it.amount, "insufficient")
        self.balances[it.debtor, it.asset] -= it.amount
        self.pledged[it[:3]] += it.amount
        self.later.append((self.add_cover, it[:2], bid * it.amount))

    def run_release(self, it):
        way, place = (it.creditor, it.debtor), (it.creditor, it.debtor, it.asset)
        line = self.lines.get(way)
        require(line and line.secured, "no_line")
        may = [it.debtor if line.survivor is None else line.survivor]
        may += [it.debtor] * (self.weak == "a defaulter may release")
        require(it.signer in may, "unauthorized")
        require(it.signer not in self.frozen, "frozen")
        require(self.pledged[place] >= it.amount, "insufficient")
        value = self.quote(it.creditor, it.asset)[0] * it.amount
        is_over = not self.is_open(*way) and not self.counts[min(way), max(way)]
        if line.survivor != it.signer and not is_over:
            self.take(way, value, "release")
        self.pledged[place] -= it.amount
        self.balances[it.signer, it.asset] += it.amount
        self.later.append((self.add_cover, way, -value))

    def run_closeout(self, it):
        ways = [way for way in [it[:], it[::-1]] if way in self.lines]
        require(ways and all(self.lines[way].survivor is None for way in ways), "no_line")
        self.terms.append((self.record_closeout, it))

    # Recording.

    def add_cover(self, way, amount):
        self.cover[way] += amount

    def put(self, id, new):
        """Every change to an obligation goes through here, and costs the same however many there are."""
        for owed, times in [(self.owed.pop(id, None), -1), (new, 1)]:
            if owed and owed.on_line:
                self.counts[owed.low, owed.high] += times
                if owed.due_since is None and self.weak == "only what is due counts":
                    continue
                for *place, amount in owed.debts():
                    self.sums[*place] += times * amount
                for way in self.secured(owed):
                    self.cover[way] += times * self.worth(way[0], owed)
        if new:
            self.owed[id] = new

    def record_book(self, id, trade):
        old = self.owed.get(id)
        self.work += BOOK_WORK + (OPENING_WORK if not old and self.version >= 3 else 0)
        self.disk += BOOK_BYTES
        self.put(id, old.plus(trade) if old else trade)

    def record_settle(self, id, moved):
        rest = self.owed[id].plus(moved, -1)
        self.put(id, rest if rest.size else None)

    def is_given_up(self, owed):
        survivor = self.survivor(owed)
        if survivor is not None and owed.marks[owed[:2].index(survivor)]:
            return True
        if owed.is_net and self.version >= 3:
            return owed.marks == (WAIVED, WAIVED)
        return all(owed.marks) and (not owed.is_net or owed.due_since is not None)

    def record_mark(self, id, side, mark):
        if owed := self.owed.get(id):
            owed = owed._replace(
                marks=(mark, owed.marks[1]) if side == 0 else (owed.marks[0], mark)
            )
            if self.is_given_up(owed):
                self.on_waived(owed)
            self.put(id, None if self.is_given_up(owed) else owed)

    def on_waived(self, owed):
        """For a judge."""

    def take_turns(self):
        for id, owed in list(self.owed.items()):
            if owed.due_since is None and owed.at <= self.now:
                self.disk += TURN_BYTES
                owed = owed._replace(due_since=self.now)
                ends = self.version < 3 and all(owed.marks)
                self.put(id, None if ends else owed)
            elif owed.due_since is not None and owed.due_since + LAPSE <= self.now:
                if not owed.on_line or self.weak == "a line's obligations lapse":
                    self.disk += TURN_BYTES
                    self.put(id, None)

    def record_line(self, way, new):
        old = self.lines.get(way, Line(new.secured))
        if old.survivor is None:
            self.lines[way] = new
            if new.secured:
                self.cover[way] = self.cover.get(way, 0) + new.credit - old.credit

    def record_prices(self, it):
        """One multiplication and addition for each line and side. No obligation is looked at."""
        self.lists[it.member] = (it.as_of, it.good_until)
        for asset, bid, ask in it.quotes:
            old_bid, old_ask = self.quotes.get((it.member, asset), (0, 0))
            self.quotes[it.member, asset] = (bid, ask)
            for creditor, debtor in self.cover:
                if member(creditor) == it.member:
                    long = (
                        self.sums[creditor, debtor, asset] + self.pledged[creditor, debtor, asset]
                    )
                    short = self.sums[debtor, creditor, asset]
                    self.cover[creditor, debtor] += (bid - old_bid) * long - (ask - old_ask) * short

    def record_closeout(self, it):
        for way in [it[:], it[::-1]]:
            line = self.lines.get(way)
            if line and line.survivor is None:
                self.lines[way] = line._replace(closed=True, survivor=it.survivor)

    def drop_closed_lines(self):
        for way, line in list(self.lines.items()):
            if line.closed and not self.counts[min(way), max(way)]:
                if not any(amount for place, amount in self.pledged.items() if place[:2] == way):
                    del self.lines[way]
                    self.cover.pop(way, None)
