"""The rules of lines, prices, pledges and close-outs, as that section of docs/reference/ledger.md has them."""
import collections

from wire import *

NO_PRICE = (0, 2**64 - 1, 0)
Terms = collections.namedtuple("Terms", "requires_lines poster number good_until", defaults=(0, None, 0, 0))


def ways(one, other):
    """The creditor and the debtor of each line that two members could have."""
    return [(one, other), (other, one)] * (one != other)


class Settings:
    """What the transactions of cover set. Its values are replaced whole, so that a failed group can be undone."""

    def __init__(s, other=None):
        for name in "credits", "pledges", "quotes", "terms", "survivors":
            setattr(s, name, dict(getattr(other, name, {})))

    def price(s, creditor, asset):
        return s.quotes.get(creditor, {}).get(asset, NO_PRICE)

    def worth(s, creditor, gains):
        return sum(amount * s.price(creditor, asset)[amount < 0] for asset, amount in gains)

    def terms_of(s, member):
        return s.terms.get(member, Terms())

    def survivor(s, *members):
        return s.survivors.get(frozenset(members))


def gains_of(obligation, debtor, quantity, cash):
    sign = 1 if obligation["members"][0] == debtor else -1
    return [(obligation["asset"], -sign * quantity), (obligation["currency"], sign * cash)]


class Cover:
    def __init__(s, ledger):
        s.ledger = ledger
        s.now = Settings()
        s.records = {}  # the lines that are listed, with or without credit
        s.owed = {}  # the obligations between each two members

    def values(s, line):
        """The pledges and the obligations, at the present prices."""
        creditor, debtor = line
        if line not in s.now.credits:
            return 0, 0
        pledges = [(asset, quantity) for (asset, _), quantity in s.now.pledges.get(line, {}).items()]
        owed = [gain for it in s.owed.get(frozenset(line), ()) for gain in gains_of(it, debtor, it["quantity"], it["cash"])]
        return s.now.worth(creditor, pledges), s.now.worth(creditor, owed)

    def shown(s, line):
        if line not in s.records:
            return None
        pledged, worth = s.values(line)
        credit = s.now.credits.get(line)
        pledges = sorted([*key, quantity] for key, quantity in s.now.pledges.get(line, {}).items())
        return dict(creditor=line[0], debtor=line[1], credit=credit, pledged=pledged, worth=worth, cover=(credit or 0) + pledged + worth, survivor=s.now.survivor(*line), pledges=pledges)

    def listed(s, member):
        return [s.shown(line) for line in sorted(s.records) if member in (None, *line)]

    def prices(s, member):
        return list(s.now.terms_of(member)), sorted([asset, *price] for asset, price in s.now.quotes.get(member, {}).items())

    def pledged_in(s, account):
        held = collections.Counter()
        for pledges in s.now.pledges.values():
            held.update({asset: quantity for (asset, holder), quantity in pledges.items() if holder == account})
        return sorted(map(list, held.items()))

    def begin(s):
        s.before = Settings(s.now)
        s.rooms = {}  # what is left of each, and in which unit
        for line, credit in s.now.credits.items():
            if s.now.survivor(*line) is None:
                room = max(0, credit + sum(s.values(line)))
                unit = 2 ** max(0, room.bit_length() - 63)
                s.rooms[line] = -(-room // unit), unit

    def finish(s):
        """Call it once the obligations have been recorded."""
        s.owed = collections.defaultdict(list)
        for it in s.ledger.obligations.live.values() if s.records else ():
            s.owed[frozenset(it["members"])].append(it)
        for pair in list(s.now.survivors):
            if not s.owed.get(pair) and not any(s.now.pledges.get(line) for line in ways(*pair)):
                del s.now.survivors[pair]
                for line in ways(*pair):
                    s.now.credits.pop(line, None)
        s.records = {line: True for line in s.records if line in s.now.credits or s.now.pledges.get(line) or s.now.survivor(*line) is not None}

    # ---- The check ----

    def has_expired(s, member):
        return s.ledger.time > s.before.terms_of(member).good_until

    def take(s, takes):
        """Of each line. Gives the refusal, if there is one."""
        takes = {line: worth for line, worth in takes.items() if worth > 0 and line in s.rooms}
        if any(s.has_expired(creditor) for creditor, _ in takes): return "prices_expired"
        for line, worth in takes.items():
            left, unit = s.rooms[line]
            s.ledger.put(s.rooms, line, (left + -worth // unit, unit))
            if s.rooms[line][0] < 0: return "uncovered"

    def take_for_trade(s, seller, buyer, asset, quantity, currency, cash):
        lines = ways(seller, buyer)
        if s.before.survivor(seller, buyer) is not None: return "closed_out"
        if any(s.before.terms_of(line[0]).requires_lines and line not in s.before.credits for line in lines): return "no_line"
        if any(line in s.before.credits and s.has_expired(line[0]) for line in lines): return "prices_expired"
        trade = dict(members=[seller, buyer], asset=asset, currency=currency)
        return s.take({(creditor, debtor): -s.before.worth(creditor, gains_of(trade, debtor, quantity, cash)) for creditor, debtor in lines})

    def take_for_legs(s, legs):
        """Each is an obligation, and the quantity and the cash that leave it."""
        takes = collections.Counter()
        for it, quantity, cash in legs:
            for creditor, debtor in ways(*it["members"]):
                takes[creditor, debtor] += s.before.worth(creditor, gains_of(it, debtor, quantity, cash))
        return s.take(takes)

    # ---- The transactions ----

    def refusal(s, member, signers):
        """Of what a suspended member can still do with its recovery key."""
        if member not in signers: return "unauthorized"
        if s.ledger.suspended(member) and f"recovery {member}" not in signers: return "suspended"

    def edit_terms(s, member, **changes):
        s.ledger.put(s.now.terms, member, s.now.terms_of(member)._replace(**changes))
        return "settled"

    def line(s, row, signers):
        member, other, credit, existing = row
        line = member, other
        if max(line) >= 100: return "unknown_party"
        if refusal := s.refusal(member, signers): return refusal
        if s.now.survivor(*line) is not None: return "closed_out"
        if (credit is None or existing) and line not in s.now.credits: return "no_line"
        s.ledger.put(s.now.credits, line, credit)  # among 100 members none reaches the limit
        s.ledger.put(s.records, line, True)
        return "settled"

    def require_lines(s, row, signers):
        member, on = row
        return s.refusal(member, signers) or s.edit_terms(member, requires_lines=on)

    def appoint_poster(s, row, signers):
        member, poster = row
        if poster not in (None, *VENUES): return "unknown_party"
        return s.refusal(member, signers) or s.edit_terms(member, poster=poster)

    def post_prices(s, row, signers):
        member, number, good_until, quotes, removed = row
        terms = s.now.terms_of(member)
        if any(asset > 1000 for asset in [*removed, *(it[0] for it in quotes)]): return "unknown_asset"
        if member not in signers and terms.poster is not None and terms.poster in signers:
            if s.ledger.suspended(member, terms.poster): return "suspended"
        elif refusal := s.refusal(member, signers): return refusal
        if number != terms.number + 1: return "prices_out_of_order"
        staying = {asset: price for asset, price in s.now.quotes.get(member, {}).items() if asset not in removed}
        s.ledger.put(s.now.quotes, member, staying | {asset: tuple(price) for asset, *price in quotes})
        return s.edit_terms(member, number=number, good_until=good_until)

    def change_pledge(s, account, creditor, asset, change):
        line, ledger = (creditor, account % 100), s.ledger
        pledges = collections.Counter(s.now.pledges.get(line, {}))
        pledges[asset, account] += change
        ledger.put(s.now.pledges, line, +pledges)
        ledger.before.setdefault((account, asset), ledger.free(account, asset))
        ledger.put(ledger.state, (account, asset, "held"), ledger.held(account, asset) + change)

    def pledge(s, row, signers):
        account, creditor, asset, quantity = row
        ledger, line = s.ledger, (creditor, account % 100)
        if account % 100 not in signers: return "unauthorized"
        if ledger.suspended(account % 100): return "suspended"
        if ledger.frozen(account): return "frozen"
        if s.before.survivor(*line) is not None: return "closed_out"
        if line not in s.before.credits: return "no_line"
        pledges = s.now.pledges.get(line, {})
        if quantity + sum(amount for (other, _), amount in pledges.items() if other == asset) > s.before.price(creditor, asset)[2]: return "pledge_limit"
        if len({*pledges, (asset, account)}) > 128: return "pledges_quota"
        if ledger.free(account, asset) < quantity: return "insufficient_securities" if asset else "insufficient_cash"
        s.change_pledge(account, creditor, asset, quantity)
        return "settled"

    def release(s, row, signers):
        account, creditor, asset, quantity, to = row
        ledger, line, receiver = s.ledger, (creditor, account % 100), to % 100
        survivor = s.before.survivor(*line)
        if receiver not in signers: return "unauthorized"
        if ledger.suspended(receiver): return "suspended"
        if survivor not in (None, receiver): return "closed_out"
        if survivor is None and to != account: return "unauthorized"
        if survivor is None and ledger.suspended(creditor): return "suspended"
        if ledger.frozen(to): return "frozen"
        if s.now.pledges.get(line, {}).get((asset, account), 0) < quantity: return "not_pledged"
        if refusal := s.take({line: quantity * s.before.price(creditor, asset)[0]}): return refusal
        if to != account and asset and not ledger.free(to, asset) and ledger.holdings[receiver] >= ledger.quota(receiver, "holdings"): return "holdings_quota"
        s.change_pledge(account, creditor, asset, -quantity)
        if to != account: ledger.move(account, to, asset, quantity)
        return "settled"

    def close_out(s, defaulter, survivor):
        """Gives the refusal, if there is one."""
        lines = ways(defaulter, survivor)
        if s.now.survivor(*lines[0]) is None and not any(line in s.now.credits or s.now.pledges.get(line) for line in lines): return "no_line"
        s.ledger.put(s.now.survivors, frozenset(lines[0]), survivor)

    def apply(s, kind, row, signers):
        return {LINE: s.line, REQUIRE: s.require_lines, POSTER: s.appoint_poster, PRICES: s.post_prices, PLEDGE: s.pledge, RELEASE: s.release}[kind](row, signers)
