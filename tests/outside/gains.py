"""Judges the promise that the settlers pay no member its gains before its losses, by the certified events and docs/clearing.md."""
import collections

HOUSE = 413
MEMBERS = [414, 415, 416, 417, 418, 419]
ACCOUNTS = [HOUSE, *MEMBERS, *(it + 100 for it in MEMBERS)]  # their nets are left to the settlers


def is_exchange(net: dict) -> bool:
    return net["quantity"] * net["cash"] > 0


def price_of(net: dict, date: list[dict]) -> float | None:
    votes = {}
    for it in sorted(date, key=lambda it: it["id"]):
        if is_exchange(it) and all(it[term] == net[term] for term in ("asset", "currency", "settle_at")):
            votes.setdefault(it["members"][1], it["cash"] / it["quantity"])
    return sorted(votes.values())[len(votes) // 2] if len(votes) >= 5 else None


class Gains:
    """The house is the low side of each net. No date here has enough nets to span blocks."""

    def __init__(s, seen: collections.Counter) -> None:
        s.seen = seen
        s.lopsided = {}  # each as it stands, and its price
        s.fell_due = {}  # the height, by id
        s.rises = {}  # of debts other than by a `settle`, by height
        s.ceilings = collections.Counter()
        s.legs = collections.Counter()

    def debts(s) -> collections.Counter:
        """By debtor and creditor."""
        debts = collections.Counter()
        for net, price in s.lopsided.values():
            house, member = net["members"]
            debts[member, house] += net["cash"] - net["quantity"] * price
            debts[house, member] -= net["cash"] - net["quantity"] * price
        return debts

    def settle(s, legs: list[tuple[dict, bool]]) -> list[tuple[int, int]]:
        """Gives the debts that it has raised by more than its plan can have missed. That plan knew of all its legs."""
        before, rounding = s.debts(), collections.Counter()
        for net, ends in legs:
            if net["id"] in s.lopsided:
                s.update(net, ends)
                rounding.update([tuple(net["members"]), tuple(net["members"][::-1])])
                s.seen["lopsided nets settled"] += 1
        s.legs += rounding
        known = max(s.fell_due.get(net["id"], 0) for net, _ in legs)
        missed = sum((rise for height, rise in s.rises.items() if height > known), collections.Counter())
        return [pair for pair, debt in s.debts().items() if debt > min(s.ceilings[pair] + s.legs[pair], max(0, before[pair]) + missed[pair] + rounding[pair])]

    def above_their_ceilings(s, height: int, changes: list[tuple[int, str, dict, bool]]) -> list[tuple[int, int]]:
        """Takes a block's changes in their order, each with its index, its obligation and whether that has ended."""
        changes = [it for it in changes if it[2]["accounts"][0] == HOUSE]
        settles = collections.defaultdict(list)
        for index, change, net, ends in changes:
            if change == "settled":
                settles[index].append((net, ends))
        above = [pair for legs in settles.values() for pair in s.settle(legs)]
        before = s.debts()
        date = [net for _, change, net, _ in changes if change == "due"]
        for net in date:
            s.fell_due[net["id"]] = height
            price = price_of(net, date)
            gets, gives = net["cash"], net["quantity"] * (price or 0)
            if (price or not is_exchange(net)) and abs(gets - gives) >= .1 * max(abs(gets), abs(gives)):
                s.lopsided[net["id"]] = net, price or 0
        for _, change, net, _ in changes:
            if change in ("waived", "lapsed"):
                s.lopsided.pop(net["id"], None)
        after = s.debts()
        for pair in {*before, *after}:
            s.ceilings[pair] = max(0, s.ceilings[pair] + after[pair] - before[pair])
        if rise := after - before:
            s.rises[height] = rise
        return above

    def update(s, net: dict, ends: bool) -> None:
        _, price = s.lopsided.pop(net["id"])
        if not ends:
            s.lopsided[net["id"]] = net, price
