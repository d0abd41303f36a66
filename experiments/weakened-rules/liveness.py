#!/usr/bin/env python3
"""Turns off each rule of liveness in turn, in a copy of the workspace, and shows which transcripts miss it.

Exits non-zero if none misses a rule, which then needs a test or can go. The copy is built once, with every
change behind the variable WEAKENED. So `--lab` can ask a forecast or the simulator what a rule is worth:

    liveness.py --only 'near peers' --lab 'forecast --cases killed --loss 1'
"""

import argparse
import re
import subprocess
import sys

from run import BUILD, ROOT, check, weakened_copy

VIEWS, PROPOSE, VOTE, CATCH_UP, AVAILABILITY, OWN_LANE, HANDOVER = (
    f"steps/{name}.rs" for name in ("views", "propose", "vote", "catch_up", "availability", "own_lane", "handover"))
PACEMAKER, PEERS, CLOCK, DELAY = (f"liveness/{name}.rs" for name in ("pacemaker", "peers", "clock", "delay"))
DEPUTIES, ATTENDANCE = "steps/deputies.rs", "liveness/attendance.rs"
ELECTION = "../../protocol/src/leader_election/rotation.rs"

# For each rule: (file, text, replacement), as in run.py.
RULES = {
    "supply blocks to the leader": (VIEWS, "for (count, to) in lacking {", "SAME if WEAK { break; }"),
    "certificates to two near peers": (VIEWS, "self.peers.nearest(NEAR_PEERS)", "self.peers.nearest(if WEAK { 0 } else { NEAR_PEERS })"),
    "a QC in place of the vote": (VIEWS, "leader != self.me && has_voted", "leader != self.me && (WEAK || has_voted)"),
    "restart timers on a higher QC": (PACEMAKER, "if !is_higher ||", "SAME WEAK ||"),
    "no restart for a leader that has led": (VIEWS, "self.has_led(leader)", "SAME && !WEAK"),
    "pass over a quiet leader": (DEPUTIES, "self.attendance.is_quiet(validator)", "SAME && !WEAK"),
    "pass over one that has declined": (DEPUTIES, "self.has_declined(validator, parent, view)", "SAME && !WEAK"),
    "pass over a suspect": (DEPUTIES, "self.is_suspect(validator)", "SAME && !WEAK"),
    "no deputy for a turn that is owed": (DEPUTIES, "self.peers[scheduled].owes_turn", "SAME && !WEAK"),
    "one that has proposed is not away": (DEPUTIES, "block.parent == parent.id()", "SAME && !WEAK"),
    "at most f are quiet": (ATTENDANCE, "was_quiet || may_add", "SAME || WEAK"),
    "admit no suspect's block": (DEPUTIES, "!self.is_suspect(id)", "(WEAK || SAME)"),
    "no deputy once a suspect is benched": (DEPUTIES, "self.is_suspect(scheduled)", "SAME && !WEAK"),
    "decline at once": (DEPUTIES, "else if is_news", "SAME && !WEAK"),
    "decline no more than rule 6 forbids": (DEPUTIES, "view <= closed", "SAME || WEAK"),
    "leave a view that more than f sit out": (VIEWS, "view <= self.attendance.closed(id)", "SAME && !WEAK"),
    "pass over one that has just missed a turn": (ELECTION, "view <= parent.view + 2", "SAME && !WEAK"),
    "wait to see whether the leader has died": (PACEMAKER, "_ if leader == Leader::Fading", "SAME && !WEAK"),
    "admit a parked block that has a QC": (VOTE, "Some(block.id()) == high", "SAME && !WEAK"),
    "leave a view whose votes are split": (VIEWS, "self.votes.dissent(view)", "if WEAK { 0 } else { SAME }"),
    "call nobody silent without a quorum": (VIEWS, "self.active_count() >= self.committee.quorum()", "(WEAK || SAME)"),
    "call nobody silent just after an outage": (VIEWS, "self.now.ms >= settled_ms", "(WEAK || SAME)"),
    "leave a view that its leader has left": (PACEMAKER, "_ if leader == Leader::HasGivenUp", "SAME && !WEAK"),
    "leave a view that lacks voters": (VIEWS, "|| self.lacks_voters(view)", "SAME && !WEAK"),
    "give up a turn that is short of votes": (PACEMAKER, "|_| outlook.is_short_of_votes", "SAME && !WEAK"),
    "wait for a voter that asks for batches": ("steps/serve.rs", "self.await_vote(from, self.now);", "if !WEAK { SAME }"),
    "follow a leader that gives up": (VIEWS, "|| self.leader_has_withdrawn(view)", "SAME && !WEAK"),
    "no early block in a failing view": (PROPOSE, "if !self.pacemaker.entered_by_qc()", "SAME && !WEAK"),
    "give a suspect no turn": (PACEMAKER, "if leader == Leader::Suspect", "SAME && !WEAK"),
    "a round trip more after a TC": (PACEMAKER, "leader == Leader::HasProposed && !self.turn.entered_by_qc", "SAME && !WEAK"),
    "resend the vote and timeout": (VIEWS, ".into_iter().chain(recent)", ".into_iter().chain(recent.filter(|_| !WEAK))"),
    "resend the proposal": (VIEWS, "self.resend_proposal();", "if !WEAK { SAME }"),
    "wait before replacing an early block": (PROPOSE, "let may_have_votes = early.is_some()", "SAME && !WEAK"),
    "propose before the own vote": (PROPOSE, "imminent.then(", "(imminent && !WEAK).then("),
    "lead on a committed block after a start": ("steps/start_up.rs", "self.chain.history(parent.id()).nth(1)",
                                                "SAME.filter(|_| !WEAK || self.chain.get(parent.parent).is_some())"),
    "wait for batches that f+1 have voted for": (AVAILABILITY, "assembly.due_after = Wait::ENDLESS;", "if !WEAK { SAME }"),
    "count a fork as a late batch": (AVAILABILITY, "self.lanes.forks(batch)", "SAME && !WEAK"),
    "no idling when awaited": (PROPOSE, "&& !is_awaited", "&& (WEAK || !is_awaited)"),
    "wait for the leader to stand by its early block": (VOTE, "(!is_early ||", "(WEAK || !is_early ||"),
    "ignore a suspect's proposals": ("steps/mod.rs", "| Message::Proposal(_)\n                | Message::ShortProposal(_) => return,",
                                     "=> return, Message::Proposal(_) | Message::ShortProposal(_) if !WEAK => return,"),
    "fetch a proposal that a vote shows": (CATCH_UP, "if !self.lost_proposal.is_suspected ||", "SAME WEAK ||"),
    "no grace for a lane that was late": (AVAILABILITY, "self.holdings.has_been_late(range.lane, now_ms)", "SAME && !WEAK"),
    "ask twice as many for batches": (AVAILABILITY, "let most = if is_awaited", "SAME && !WEAK"),
    "acknowledge late lanes": (AVAILABILITY, "self.holdings.is_late(lane, self.now.ms)", "SAME && !WEAK"),
    "vote for no suspect's block": (VOTE, "!self.is_forfeited(*scheduled, block.author)", "(WEAK || SAME)"),
    "doubt a suspect's lane": (AVAILABILITY, "|| self.is_suspect(lane)", "SAME && !WEAK"),
    "take a fork for a late batch": (AVAILABILITY, "if self.lanes.forks(batch)", "SAME && !WEAK"),
    "let no suspect vouch": ("mempool/holdings.rs", "if voter.is_suspect", "SAME && !WEAK"),
    "make a concealer owe a turn": ("steps/certificates.rs", "if was_given_up", "SAME && !WEAK"),
    "forgive if more than f owe a turn": (PEERS, ".count() > max_faulty", "SAME && !WEAK"),
    "read a suspect's proof if asked for": ("replica.rs", "self.asked.remove(&from)", "(SAME && !WEAK)"),
    "doubt a flooder's lane": (AVAILABILITY, "self.peers.over_budget.contains(lane)", "SAME && !WEAK"),
    "take a flooder for silent": ("steps/mod.rs", "if self.peers.over_budget.contains(from)", "SAME && !WEAK"),
    "acknowledge for the case that a block fails": (AVAILABILITY, "trust_if_failed(lane)", "if WEAK { u64::MAX } else { SAME }"),
    "wait for batches that a voter has": (AVAILABILITY, "assembly.due_after = Wait::ENDLESS;", "if !WEAK { SAME }"),
    "ask no suspect for blocks": (CATCH_UP, "peer.misbehaviour(now_ms).is_none()", "(WEAK || SAME)"),
    "fetch gaps in a lane": (AVAILABILITY, "self.lanes.gap(lane, base)", "SAME.filter(|_| !WEAK)"),
    "resend the last batch": (OWN_LANE, "if view > sent_view", "SAME && !WEAK"),
    "send a new batch only once": (OWN_LANE, "while self.author.can_seal(limit) {",
                                   "if WEAK { self.lane_clock.sent = Default::default(); } SAME"),
    "send a batch at once after a quiet spell": (OWN_LANE, "if quiet_ms >= self.pacemaker.round_ms() / 3", "SAME && !WEAK"),
    "share the backlog among lanes": (OWN_LANE, "room.min(share.max(", "if WEAK { return room; } SAME"),
    "non-answerers go last": (PEERS, "for &id in &line {", "SAME if WEAK { break; }"),
    "lapses go behind the busy": (PEERS, "peer.has_failed(now_ms)", "SAME && !WEAK"),
    "need suspects while others start": ("steps/suspects.rs", "|| !is_behind", "SAME || WEAK"),
    "count a suspect's signatures": ("steps/suspects.rs", "&& self.needs_suspects()", "SAME && !WEAK"),
    "delay follows the round trips": (DELAY, "self.round_trip_ms.saturating_mul(11)", "SAME * u64::from(!WEAK)"),
    "delay follows the syncs": (DELAY, "self.syncs_ms[0].min(self.syncs_ms[1])", "SAME * u64::from(!WEAK)"),
    "failed views put the delay in question": (PACEMAKER, "!entered_by_qc && self.turn.saw_proposal", "SAME && !WEAK"),
    "let an epoch's first leader in": (HANDOVER, "self.leaders.first().copied()", "SAME.filter(|_| !WEAK)"),
    "keep envelopes while without a vote": ("replica.rs", "self.core.status().answer_from.is_some()",
                                            "SAME && (!WEAK || self.epochs().latest().is_validator(me))"),
    "disbelieve a jump of the clock": (CLOCK, "|| has_lasted {", "|| has_lasted || WEAK {"),
    "believe a jump that lasts": (CLOCK, "now.ms > since_ms + patience_ms", "SAME && !WEAK"),
    "believe a small jump soon": (CLOCK, "patience_ms(system.abs_diff(self.offset))", "if WEAK { DISBELIEF_MS } else { SAME }"),
    "vote for a block that makes a small jump": (CLOCK, "ms <= SMALL_JUMP_MS", "SAME && !WEAK"),
    "give up a time that refuses the chain": (CLOCK, "chain <= reach", "(WEAK || SAME)"),
    "bench a missed turn": (ELECTION, "schedule.benched.push(leader);", "if !WEAK { SAME }"),
    "pardon": (ELECTION, "(parent.height + 1).0.is_multiple_of(PARDON_EVERY_BLOCKS)", "SAME && !WEAK"),
    "space out unproven leaders": (ELECTION, "&& !is_proven(&next)", "SAME && !WEAK"),
    "no spacers until somebody fails": (ELECTION, "!schedule.benched.is_empty()", "(WEAK || SAME)"),
    "no spacer twice in three views": (ELECTION, "!schedule.next.contains(id)", "(WEAK || SAME)"),
    "everybody leads after 12 failed views": (ELECTION, "if steps > HISTORY_LASTS_VIEWS", "SAME && !WEAK"),
    "top up lanes so that at most f are short": ("../../protocol/src/lane_limits.rs", "sorted.get(faulty)", "SAME.filter(|_| !WEAK)"),
}
# It stops at the first program of tests that fails.
TESTS = "cargo test -q --lib --test transcripts -p tallyrun-consensus -p tallyrun-protocol".split()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", default="", help="those whose names match this pattern")
    parser.add_argument("--lab", help="run tallyrun-lab with these arguments, in place of the tests")
    parser.add_argument("--check", action="store_true", help="only check that every change applies")
    args = parser.parse_args()
    weakenings = {name: [patch] for name, patch in RULES.items()}
    if args.check:
        return check(weakenings)

    copy = ROOT / "target/weakened-liveness"
    weakened_copy(copy, weakenings)
    lab = "cargo run -q --release -p tallyrun-lab --".split()
    subprocess.run([*lab, "--help"] if args.lab else [*TESTS, "--no-run"],
                   cwd=copy, env=BUILD, check=True, stdout=subprocess.DEVNULL)
    survivors = 0
    for number, name in enumerate(["(none)", *RULES]):
        if number and not re.search(args.only, name):
            continue
        command = lab + args.lab.split() if args.lab else TESTS
        run = subprocess.run(command, cwd=copy, env={**BUILD, "WEAKENED": str(number)}, capture_output=True, text=True)
        if args.lab:
            print(f"{number} {name}\n{run.stdout}", flush=True)
            continue
        if not number and run.returncode:
            sys.exit(f"the tests fail as it is:\n{run.stdout}")
        failed = re.findall(r"^---- (\S+) stdout", run.stdout, re.M)
        survivors += number and not failed
        if number:
            print(f"{name}: " + (f"{len(failed)}, such as {failed[0]}" if failed else "NOT CAUGHT"), flush=True)
    return survivors > 0


if __name__ == "__main__":
    sys.exit(main())
