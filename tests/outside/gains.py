"""Judges the promise that the settlers pay no member its gains before its losses, by the certified events and docs/connect/clearing.md.
Between two members without a line, a set has all of their due nets whole, or none."""
import collections

HOUSE = 413
MEMBERS = [414, 415, 416, 417, 418, 419]
ACCOUNTS = [HOUSE, *MEMBERS, *(it + 100 for it in MEMBERS)]  # their nets are left to the settlers
TRUSTED = [0, 1, 2]  # half of the desk's members, whose nets with each other the settlers take in any order


class Gains:
    """`debts` are those of an Audit."""

    def __init__(s, debts: dict, seen: collections.Counter) -> None:
        s.debts = debts
        s.seen = seen
        s.secured = set()  # the pairs that have ever had a line, of whose end a settler may not have heard

    def left_out(s, legs: list[str], standing: dict[frozenset, set]) -> list[str]:
        """The nets that still stand after a settler's set, although its plan must have known of them."""
        nets = collections.defaultdict(list)
        for net in [s.debts[id] for id in legs if id in s.debts and s.debts[id].is_net and s.debts[id].due]:
            nets[frozenset(net.members())].append(net)
            s.seen["lopsided nets settled"] += min(net.owed)[0] == HOUSE
        found = []
        for pair, settled in [it for it in nets.items() if len(it[0]) == 2 and it[0] not in s.secured and not it[0] <= {*TRUSTED}]:
            date, height = max(it.settle_at for it in settled), max(it.due["h"] for it in settled)
            s.seen["sets of tied nets"] += len(settled) > 1
            found += [id for id in standing[pair] if (it := s.debts[id]).is_net and (it.settle_at <= date or it.due and it.due["h"] <= height)]
        return found
