#!/usr/bin/env python3
"""Breaks each rule of cover in turn, in a copy of the workspace, and shows what catches it.

Exits non-zero if `tallyrun-lab soak --cover` misses one. The copy is built once, with every change behind the
variable WEAKENED.
"""

import argparse
import re
import subprocess
import sys

from run import BUILD, ROOT, check, weakened_copy

ROOMS, RULES, SUMS, CLOSING, DUE = (
    f"../../ledger/src/cover/{name}.rs" for name in ("rooms", "rules", "sums", "closing", "due"))
SETTLE, WAIVE, RECORD, OWED, COUNTERS = (
    f"../../ledger/src/clearing/{name}.rs" for name in ("settle", "waive", "record", "owed", "counters"))
INSTRUCTION, METER = (f"../../ledger/src/{name}.rs" for name in ("instruction", "meter"))

# For each rule: (file, text, replacement), as in run.py.
BREAKS = {
    "no check of a book": (ROOMS, ".filter(|&(_, units)| units > 0)", ".filter(|&(_, units)| units > 0 && !WEAK)"),
    "no check of a dated match": (INSTRUCTION, "let mut members = [second.member", "if WEAK { return Ok(()); } SAME"),
    "no check of a settle": (SETTLE, "rooms::take(view, &self.takes, position)", "if WEAK { return Ok(()); } SAME"),
    "no check of a release": (RULES, "rooms::take(view, &[Take { way: (creditor, debtor), worth }], position)?;", "if !WEAK { SAME }"),
    "no check of a buy-out": (WAIVE, "joint == Joint::Second", "SAME && !WEAK"),
    "no check of a last waiver": (WAIVE, "self.joint.map_or(is_last", "SAME && !WEAK"),
    "each take gets all the room": (ROOMS, "for (left, units) in debits {", "SAME if WEAK { view.debit(left, units, Failure { position, outcome: Outcome::Uncovered }); view.credit(left, units); continue; }"),
    "no room for a group with upkeep": (COUNTERS, "needs.open(books, changes);", "if !WEAK { SAME }"),
    "strangers may trade": (ROOMS, "before.terms(way.0).requires_lines", "SAME && !WEAK"),
    "prices never expire": (ROOMS, "before.terms(creditor).is_current(*now)", "SAME || WEAK"),
    "updates may be overtaken": (RULES, "number == terms.number + 1", "SAME || WEAK && number > terms.number"),
    "no limit on a pledge": (RULES, "total <= limit", "SAME || WEAK"),
    "release while the creditor is suspended": (RULES, "!registry.is_suspended(creditor)", "SAME || WEAK"),
    "a defaulter may release": (RULES, "target.member == survivor", "SAME || WEAK"),
    "a creditor may take a pledge": (RULES, "require(to == account", "SAME || WEAK"),
    "a defaulter may mark": (WAIVE, "survivor == member", "SAME || WEAK"),
    "obligations settle in a close-out": (SETTLE, "!self.is_closed_out", "SAME || WEAK"),
    "trades enter a close-out": (ROOMS, "require(!is_closed_out", "SAME || WEAK"),
    "a close-out ends an open net at once": (RECORD, "!owed.is_open_net()", "(SAME || WEAK)"),
    "a close-out is over with pledges left": (CLOSING, "line.pledges.items().is_empty()", "SAME || WEAK"),
    "a line's obligations lapse": (RECORD, "cover.secures(Pair::of(owed.members()))", "SAME && !WEAK"),
    "a stop gives up a net": (OWED, "protocol < cover::PROTOCOL", "SAME || WEAK"),
    "a stop in a buy-out is no waiver": (WAIVE, "if self.is_converted", "SAME && !WEAK"),
    "a stop takes no waiver back": (WAIVE, "gives_up(own.mark)", "!WEAK && SAME"),
    "a new line ignores old obligations": (SUMS, "let unpriced =", "if WEAK { return Worth::ZERO; } SAME"),
    "a new price leaves the pledges as they were": (CLOSING, "line.pledges_revalued(&changes)", "if WEAK { Worth::ZERO } else { SAME }"),
    "undoing a block leaves the sums": (SUMS, "shifts.iter().rev()", "SAME.filter(|shift| !WEAK || shift.growth != 0)"),
    "no count by the day of falling due": (DUE, "let key = Key { member, venue, day: date.unwrap_or(*now).day() };", "if WEAK { return; } SAME"),
    "no charge for opening an obligation": (METER, "for bill in bills {", "SAME if WEAK { break; }"),
}
SOAK = "cargo run -q --release -p tallyrun-lab -- soak --cover --jobs 1 --transactions".split()


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="those whose names match this pattern")
    parser.add_argument("--transactions", default="1000000", help="how many each soak may take")
    parser.add_argument("--check", action="store_true", help="only check that every change applies")
    args = parser.parse_args()
    weakenings = {name: [patch] for name, patch in BREAKS.items()}
    if args.check:
        check(weakenings)
        return False

    copy = ROOT / "target/weakened-cover"
    weakened_copy(copy, weakenings)
    subprocess.run([*SOAK, "1"], cwd=copy, env={**BUILD, "WEAKENED": "0"}, check=True, stdout=sys.stderr)
    missed = False
    print("| Broken rule | First seed | Caught by |\n|---|---|---|")
    for number, name in enumerate(BREAKS, 1):
        if not re.search(args.only, name):
            continue
        env = {**BUILD, "WEAKENED": str(number)}
        output = subprocess.run([*SOAK, args.transactions], cwd=copy, env=env, capture_output=True, text=True).stdout
        seed = re.search(r"--seed (\d+)", output)
        judges = {"the invariant": "against the invariant", "the serial run": "threads differ", "the rulebook": ""}
        caught_by = next(judge for judge, words in judges.items() if words in output)
        missed |= seed is None
        print(f"| {name} | {seed[1]} | {caught_by} |" if seed else f"| {name} | missed | |", flush=True)
    return missed


if __name__ == "__main__":
    sys.exit(main())
