"""The rules of `turn` and `once`, from "Running once" in docs/reference/ledger.md alone."""
import collections

from wire import *

NO_HEAD = "00" * 32


def groups_of(rows):
    """Each linked group's first and last position, the latter exclusive."""
    ends = [at + 1 for at, row in enumerate(rows) if row[0] < LINKED]
    return list(zip([0, *ends], ends))


def outcome_of(outcomes):
    return next((outcome for outcome in outcomes if outcome not in ("settled", "linked_failure")), "settled")


class Guards:
    """Guards see their parties as those were before the block, so each is decided when its envelope comes."""

    def __init__(s, ledger):
        s.ledger = ledger
        s.series = {}
        s.ids = {}
        s.accounts = collections.Counter()  # what series count against each party
        s.begun = []
        s.used = 0

    def forget(s, most):
        overdue = sorted((record["until"], record["height"], record["index"], key) for key, record in s.ids.items() if record["until"] < s.ledger.time)
        for *_, key in overdue[:most]:
            del s.ids[key]

    def begin(s):
        """Call it once the ledger has counted its instructions."""
        ledger = s.ledger
        s.keys = {party: ledger.state.get((party, "key"), party) for party in range(100)}
        s.suspended = {party for party in range(100) if ledger.suspended(party)}
        s.opened = {party: ledger.accounts_of(party) for party in range(100)}

    def finish(s):
        for party in s.begun:
            s.accounts[party] += 3
        s.forget(s.used)
        s.begun = []
        s.used = 0

    def refusal(s, party, signers):
        if party not in s.keys: return "unknown_party"
        if s.keys[party] not in signers: return "unauthorized"
        if party in s.suspended: return "suspended"

    def turn(s, row, signers):
        """Why its envelope does not run, or nothing. `previous` is then the height of the turn before."""
        party, name, after, _, head = row[1:]
        before = s.series.get((party, name), dict(head=NO_HEAD, turns=0, height=0))
        if refusal := s.refusal(party, signers): return refusal
        if after != before["head"]: return "out_of_turn"
        if not before["turns"] and s.opened[party] >= s.ledger.quota(party, "accounts"): return "accounts_quota"
        s.begun += [party] * (not before["turns"])
        s.series[party, name] = dict(head=head, turns=before["turns"] + 1, height=s.ledger.h)
        s.previous = before["height"]

    def once(s, group, signers):
        """Why the group does not run, or nothing."""
        ledger = s.ledger
        party, id, until = group[0][1:]
        if refusal := s.refusal(party, signers): return refusal
        if ledger.time > until: return "validity_ended"
        if until > ledger.time + 31 * DAY: return "too_far_ahead"
        if (party, id) in s.ids: return "repeated" if s.ids[party, id]["entries"] == hash_of(b"once", group) else "id_in_use"
        if ledger.instructions[party] >= ledger.quota(party, "instructions"): return "instructions_quota"

    def keep(s, group, outcomes, index):
        party, id, until = group[0][1:]
        s.ids[party, id] = dict(until=until, entries=hash_of(b"once", group), outcome=outcome_of(outcomes), height=s.ledger.h, index=index)
        s.used += 1

    def read(s, party, name, is_id):
        return (s.ids if is_id else s.series).get((party, name))
