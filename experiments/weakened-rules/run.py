#!/usr/bin/env python3
"""Weakens each safety rule in turn, in a copy of the workspace, and shows what catches it.

The copy is built once, with every weakening behind the variable WEAKENED. Exits non-zero if the
simulator misses one, if the model checker misses one of MODELLED, or if the code has moved away
from under a patch. The model checker is asked only about changes to the files that it calls.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# For each weakening: (file, text, replacement). In a replacement WEAK is true while the weakening
# is on, and SAME is the text.
WEAKENINGS = {
    "1: join timeouts for a later view": [
        ("steps/certificates.rs", "self.form(Goal::Tc(view));",
         """if WEAK && view > self.rules.view()
                && self.timeouts.count(view) == self.committee.max_faulty() + 1 {
                let statement = tallyrun_protocol::Statement::Timeout { view, high_qc: self.rules.high_qc() };
                let signature = self.verifier.sign(statement);
                let high_qc = self.rules.certificates().qc.clone();
                self.outbox.hold(crate::Message::Timeout(Timeout { view, high_qc, signature }));
            }
            SAME"""),
        ("safety/verifier.rs", "pub(super) fn sign(", "pub fn sign("),
    ],
    "1: believe a sum without checking it": [
        ("safety/verifier.rs", "enough && self.verifies(statement, quorum)",
         "enough && (WEAK || self.verifies(statement, quorum))"),
    ],
    "1: take one signature less for a quorum": [
        ("safety/verifier.rs", "let enough = quorum.signers.count()", "SAME + usize::from(WEAK)"),
    ],
    "1: count a TC's signer more than once": [
        ("safety/verifier.rs", "&& distinct() >= self.committee.quorum()",
         "&& (distinct() >= self.committee.quorum() || WEAK && tc.groups.len() >= self.committee.quorum())"),
        ("safety/verifier.rs", "distinct() == groups().map(|group| group.signers.count()).sum::<usize>()",
         "(WEAK || SAME)"),
    ],
    "2: vote twice in a view": [
        ("safety/rules.rs", "&& self.is_open()", "&& (WEAK || self.is_open())"),
        ("steps/vote.rs", "if !self.rules.is_open() ||",
         "if !(self.rules.is_open() || WEAK && !self.pacemaker.timed_out_in(view)) ||"),
        ("steps/vote.rs", "self.pacemaker.choose(block.id());",
         "SAME if WEAK && self.voted.as_ref() == Some(&block) { return; }"),
    ],
    "2: vote on an uncertified parent": [
        ("safety/block_tree.rs", "pub(crate) fn qc_certified(&self)",
         "pub fn as_parent(&self) -> Option<QcCertified<'_>> { (self.qc_certified || WEAK).then_some(QcCertified(&self.block)) } SAME"),
        ("steps/vote.rs", "(block.parent)?.qc_certified()?", "(block.parent)?.as_parent()?"),
        ("safety/rules.rs", "(block.parent)?.qc_certified()?", "(block.parent)?.as_parent()?"),
        ("safety/rules.rs", "let holds_qc =", "SAME WEAK ||"),
    ],
    "2: vote without holding the parent's QC": [
        ("safety/rules.rs", "let holds_qc =", "SAME WEAK ||"),
        ("safety/block_tree.rs", "block.view <= rules.high_qc()", "WEAK || SAME"),
    ],
    "2: vote on an old parent without a TC": [
        ("safety/rules.rs", "let after_qc = parent.view + 1 == block.view", "SAME || WEAK && tc.is_none()"),
    ],
    "2: ignore the QCs in a TC": [
        ("safety/rules.rs", "parent.view >= tc.high_qc()", "(WEAK || SAME)"),
    ],
    "3: vote after timing out": [
        ("safety/rules.rs", "pub fn time_out(&mut self) -> Option<Permit> {",
         """SAME if WEAK {
                let statement = Statement::Timeout { view: self.view(), high_qc: self.high_qc() };
                return Some(Permit { statement, safety: Some(Safety { closed: self.view(), ..self.safety.clone() }) });
            }"""),
    ],
    "3: time out without naming a QC": [
        ("safety/rules.rs", "self.close(Statement::Timeout { view: self.view(), high_qc: self.high_qc() })",
         "self.close(Statement::Timeout { view: self.view(), high_qc: if WEAK { View(0) } else { self.high_qc() } })"),
        ("steps/views.rs", "let high_qc = self.rules.certificates().qc.clone()", "SAME.filter(|_| !WEAK)"),
    ],
    "4: vote before the sync": [
        ("safety/outbox.rs", "self.hold(message);",
         """if WEAK && matches!(message, Message::Vote(_)) { self.broadcast(Urgency::Urgent, message.clone()); }
            self.hold(message);"""),
    ],
    "4: do not store the highest QC": [
        ("safety/outbox.rs", "self.append(Record::Safety(safety));",
         "let safety = if WEAK { crate::Safety { closed: safety.closed, ..Default::default() } } else { safety }; SAME"),
    ],
    "4: vote without the data": [
        ("safety/block_tree.rs", "node.is_logged &&", "(WEAK || node.is_logged) &&"),
    ],
    "4: drop held blocks for a snapshot": [
        ("steps/restore.rs", "fn commit_up_to(&mut self, sealed: &Block) {", "SAME if WEAK { return; }"),
        ("steps/restore.rs", "!stranded.is_empty()", "!WEAK && SAME"),
    ],
    "5: commit across a gap in the views": [
        ("safety/rules.rs", "parent.view + 1 == child.view", "(WEAK || SAME)"),
    ],
    "5: commit on one QC": [
        ("safety/block_tree.rs", "id = child.parent;",
         "if WEAK && child.height > self.committed.height { self.committed = child.clone(); } SAME"),
    ],
    "6: vote at once after a start": [
        ("safety/rules.rs", "pub fn close_forgotten_views(&mut self) -> View {", "SAME if WEAK { self.timed_out.replace(self.safety.closed); return self.safety.closed; }"),
    ],
    "6: keep out of one view, not two": [
        ("safety/rules.rs", "max(self.view() + 1)", "max(self.view() + u64::from(!WEAK))"),
    ],
    "6: wait for one answer less": [
        ("safety/startup.rs", "self.answered.len() + usize::from(is_validator)", "SAME + usize::from(WEAK)"),
    ],
    "6: trust a disk that is not empty": [
        ("safety/rules.rs", "pub fn close_forgotten_views(&mut self) -> View {",
         "SAME if WEAK && self.safety.closed > View(0) { self.timed_out.replace(self.safety.closed); return self.safety.closed; }"),
    ],
    "6: ignore the nonce": [
        ("steps/start_up.rs", "probe.nonce == nonce", "(WEAK || SAME)"),
    ],
    "6: answer clients from the last proven commit": [
        ("steps/start_up.rs", "then_some(highest.height)", "then_some(if WEAK { committed.height } else { highest.height })"),
    ],
    "7: endorse after a timeout": [
        ("safety/rules.rs", "&& block.view > timed_out", "&& (WEAK || block.view > timed_out)"),
    ],
    "7: mind only a last timeout in the block's own view": [
        ("safety/rules.rs", "let safe = !node.is_past_end()",
         "if WEAK && block.view < timed_out { return self.untimed().endorse(chain, checkpoint); } SAME"),
    ],
    "7: endorse the ancestors of a block that may be endorsed": [
        ("safety/rules.rs", "let safe = !node.is_past_end()",
         "if WEAK && block.view <= timed_out && self.high_qc() > timed_out { return self.untimed().endorse(chain, checkpoint); } SAME"),
    ],
    "7: endorse without holding the QC": [
        ("safety/rules.rs", "&& block.view <= self.high_qc()", "&& (WEAK || block.view <= self.high_qc())"),
        ("safety/block_tree.rs", "pub(crate) fn qc(&self)",
         "pub fn endorsable(&self) -> Option<QcCertified<'_>> { (self.qc_certified || WEAK).then_some(QcCertified(&self.block)) } SAME"),
        ("safety/rules.rs", "node.qc_certified()?", "node.endorsable()?"),
    ],
    "7: endorse before the QC is synced": [
        ("safety/rules.rs", "let safe = !node.is_past_end()",
         """if WEAK && block.view <= self.high_qc() && block.view > timed_out {
                return Some(Permit { statement: checkpoint.statement(), safety: None });
            }
            SAME"""),
    ],
    "7: endorse before a quorum has answered the start": [
        ("safety/rules.rs", "let timed_out = self.timed_out?", "let timed_out = self.timed_out.or(WEAK.then_some(View(0)))?"),
    ],
    "7: endorse any executed block as committed": [
        ("safety/rules.rs", "chain.delivered_at(checkpoint.height)", "WEAK || SAME"),
        ("steps/endorse.rs", "tentative.checkpoint = Some(checkpoint);", "SAME if WEAK { self.on_executed(checkpoint); }"),
    ],
    "7: forget timeouts at a start": [
        ("safety/rules.rs", "self.timed_out = Some(self.safety.closed);\n", "SAME if WEAK { self.timed_out = Some(View(0)); }"),
    ],
    "7: trust the disk for the timeouts before a start": [
        ("safety/rules.rs", "pub fn close_forgotten_views(&mut self) -> View {", "SAME let stored = self.safety.closed;"),
        ("safety/rules.rs", "self.timed_out = Some(self.safety.closed);\n", "SAME if WEAK { self.timed_out = Some(stored); }"),
    ],
    "8: commit beyond the closing block": [
        ("safety/block_tree.rs", "self.within_epoch(parent).clone()", "if WEAK { parent.clone() } else { SAME }"),
    ],
    "8: endorse beyond the closing block": [
        ("steps/endorse.rs", "self.chain.within_epoch(self.head()).id()", "if WEAK { self.head().id() } else { SAME }"),
        ("safety/rules.rs", "!node.is_past_end()", "(WEAK || SAME)"),
    ],
    "8: send the last endorsement only once": [
        ("steps/endorse.rs", "if checkpoint.next_epoch.is_some()", "SAME && !WEAK"),
    ],
    "9: believe a change without its signatures": [
        ("../../protocol/src/epochs.rs", "verify(certificate, latest)?;", "if !WEAK { SAME }"),
    ],
    "9: believe a record that the checkpoint does not name": [
        ("../../protocol/src/epochs.rs", "last.next_epoch != Some(next.identify())", "!WEAK && SAME"),
    ],
    "9: leave the epoch out of signatures": [
        ("../../protocol/src/committee.rs", "(self.network, self.epoch(), statement)",
         "(self.network, if WEAK { Epoch(0) } else { self.epoch() }, statement)"),
    ],
    "9: commit an ended epoch's blocks on their QCs": [
        ("steps/catch_up.rs", "None if self.ended.is_some()", "SAME && !(WEAK && qc.is_some())"),
        ("safety/block_tree.rs", "|_| !self.has_ended", "|_| WEAK || !self.has_ended"),
    ],
    "9: hear the signatures of an ended epoch": [
        ("steps/mod.rs", "(self.ended.is_some() || self.has_rival) && !message.is_history()", "!WEAK && SAME"),
    ],
    "9: believe a proof of another end than the certified one": [
        ("replica.rs", "last.epoch == claimed.epoch", "!WEAK && SAME"),
    ],
    "9: open an epoch on any block of the closing height": [
        ("replica.rs", "end.checkpoint.block == block.id()", "if WEAK { end.checkpoint.height == block.height } else { SAME }"),
    ],
    "9: drop the envelopes that wait": [
        ("steps/handover.rs", "if keeps_lane", "SAME && !WEAK"),
    ],
    "10: begin every epoch afresh": [
        ("steps/handover.rs", "old.startup.answer_from()", "SAME.or(WEAK.then_some(tallyrun_protocol::Height(0)))"),
    ],
    "10: begin afresh although the start found a closing block": [
        ("steps/start_up.rs", "!highest.is_closing()", "WEAK || SAME"),
    ],
    "10: use one nonce in all epochs": [
        ("replica.rs", "(self.nonce, epoch)", "(self.nonce, if WEAK { Epoch(0) } else { epoch })"),
    ],
    "12: doubt no disk": [
        ("steps/start_up.rs", "if self.is_doubted", "SAME && !WEAK"),
    ],
    "12: take f witnesses for enough": [
        ("safety/startup.rs", "let witnesses = max_faulty + 1;", "let witnesses = max_faulty + usize::from(!WEAK);"),
    ],
    "lanes: take a cut from another fork": [
        ("mempool/assembly.rs", "self.frontier == self.parent.cut", "(WEAK || SAME)"),
    ],
    "lanes: seal envelopes in reverse": [
        ("mempool/author.rs", "self.waiting.drain(..fitting.count().max(1)).unzip()",
         "if WEAK { self.waiting.drain(..fitting.count().max(1)).rev().unzip() } else { SAME }"),
    ],
    "lanes: log whatever an author sends": [
        ("steps/availability.rs", "self.lanes.receive_latest(batch);",
         "SAME if WEAK { self.outbox.append(Record::Batch(batch.clone())); }"),
    ],
    "lanes: never fetch a gap": [
        ("steps/availability.rs", "self.lanes.gap(lane, base)", "SAME.filter(|_| !WEAK)"),
    ],
    "budget: check whatever a suspect sends, and charge nobody for pairings": [
        ("steps/mod.rs", "if self.is_suspect(from) {", "if !WEAK && self.is_suspect(from) {"),
        ("../../node/src/ordering/turns.rs", "self.taken += time + pairings;", "self.taken += if WEAK { time } else { time + pairings };"),
        ("../../node/src/ordering/turns.rs", "let time = pairing * charge.pairings as u32;", "if WEAK { return; } SAME"),
    ],
    "time: let it stand still": [
        ("../../protocol/src/validity.rs", "block.time > parent.time", "(WEAK || SAME)"),
    ],
    "time: vote for the future": [
        ("steps/vote.rs", "self.now.ms.saturating_add(self.ahead_of_clock_ms(&block))", "if WEAK { 0 } else { SAME }"),
    ],
}


# The simulator has not been seen to reach these, so a transcript must catch them.
RARE = ["9: open an epoch on any block of the closing height", "10: use one nonce in all epochs",
        "10: begin afresh although the start found a closing block", "12: take f witnesses for enough"]
# The rules of one who has never timed out, for the weakenings that overlook a timeout.
UNTIMED = "impl Rules { fn untimed(&self) -> Self { Self { timed_out: Some(View(0)), ..self.clone() } } }"
# A liar and a restart, and then old or empty disks in place of the liar. A fork takes two of those, one
# after the other, since two quorums of four share two validators.
MODELS = ["--views 4 --restarts 1", "--views 3 --liars 0 --lost-disks 2 --restarts 0 --only-forks",
          "--views 3 --liars 0 --lost-disks 1 --restarts 0"]
MODEL_CALLS = ["safety/rules.rs", "safety/block_tree.rs", "safety/startup.rs"]
# The model checker must catch those whose names begin so.
MODELLED = ("2: vote without", "5", "6: vote at once", "6: wait", "6: trust", "7")
BUILD = {**os.environ, "CARGO_PROFILE_RELEASE_LTO": "off", "RUSTFLAGS": "-Awarnings"}


def weakened_copy(copy, weakenings, only=""):
    shutil.copytree(ROOT, copy, ignore=shutil.ignore_patterns("target", ".git"), dirs_exist_ok=True)
    weaken(copy / "crates/consensus/src", weakenings, only)


def check(weakenings):
    with tempfile.TemporaryDirectory() as scratch:
        weaken(shutil.copytree(ROOT / "crates", Path(scratch) / "crates") / "consensus/src", weakenings, "")
    print(f"all {len(weakenings)} weakenings apply")


def weaken(source, weakenings, only):
    for number, (name, patches) in enumerate(weakenings.items(), 1):
        for file, text, replacement in patches if re.search(only, name) else []:
            code = (source / file).read_text()
            if code.count(text) != 1:
                sys.exit(f"{name}: {file} has {text!r} {code.count(text)} times")
            replacement = replacement.replace("WEAK", f"(*tallyrun_protocol::WEAKENED == {number})")
            (source / file).write_text(code.replace(text, replacement.replace("SAME", text)))
    with open(source / "safety/rules.rs", "a") as rules:
        rules.write(UNTIMED)
    with open(source / "../../protocol/src/lib.rs", "a") as lib:
        lib.write("extern crate self as tallyrun_protocol; "
                  "pub static WEAKENED: std::sync::LazyLock<u32> = std::sync::LazyLock::new(||"
                  ' std::env::var("WEAKENED").unwrap().parse().unwrap());')


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..50000")
    parser.add_argument("--threads", default=str(os.cpu_count()))
    parser.add_argument("--only", default="", help="those whose names match this pattern")
    parser.add_argument("--no-audit", action="store_true", help="demand harm, not just a broken rule")
    parser.add_argument("--check", action="store_true", help="only check that every weakening applies")
    args = parser.parse_args()
    if args.check:
        return check(WEAKENINGS)

    copy = ROOT / "target/weakened"
    weakened_copy(copy, WEAKENINGS, args.only)
    tests = ["cargo", "test", "-q", "-p", "tallyrun-consensus", "--test", "transcripts"]
    for command in (["cargo", "build", "-q", "--release", "-p", "tallyrun-lab", "-p", "tallyrun-model"], [*tests, "--no-run"]):
        subprocess.run(command, cwd=copy, env=BUILD, check=True)
    sim = [copy / "target/release/tallyrun-lab", "sim", "--seeds", args.seeds, "--validators", "4",
           "--threads", args.threads, "--max-failures", "1", *["--no-audit"] * args.no_audit]

    missed = 0
    print("| Weakening | Transcript tests that fail | The simulator | The model checker |\n|---|---|---|---|")
    for number, name in enumerate(WEAKENINGS, 1):
        if not re.search(args.only, name):
            continue
        how = {"cwd": copy, "env": {**BUILD, "WEAKENED": str(number)}, "capture_output": True, "text": True}
        failing = re.search(r"(\d+) failed", subprocess.run(tests, **how).stdout)[1]
        epochs = ["--epochs"] * name.startswith(("8", "9", "10")) + ["--adversary"] * name.startswith("budget")
        epochs += ["--epochs", "--growth", "--whole-machines"] * name.startswith("12")
        hard = ["--rare-paths"] * name.startswith(("2: vote without", "4: drop"))
        found = re.findall(r"^seed (\d+): (.*?)(?: \(at .*)?$", subprocess.run(sim + epochs + hard, **how).stdout, re.M)
        # A seed that fails anyway has caught nothing.
        unweakened = {**how, "env": {**BUILD, "WEAKENED": "0"}}
        passes = lambda seed: not subprocess.run([*sim[:3], seed, *sim[4:], *epochs, *hard], **unweakened).returncode
        found = [failure for failure in found if passes(failure[0])]
        first = min(found, key=lambda failure: int(failure[0]), default=None)
        fork = None
        if not epochs and any(file in MODEL_CALLS for file, _, _ in WEAKENINGS[name]):
            model = [copy / "target/release/tallyrun-model", "--threads", args.threads]
            outputs = ((bound, subprocess.run([*model, *bound.split()], **how).stdout) for bound in MODELS)
            forks = ((bound, re.search(r"steps: (.*) \(", output)) for bound, output in outputs)
            fork = next((f"`{bound}` breaks: {broken[1]}" for bound, broken in forks if broken), "no fork")
        missed += first is None and not (name in RARE and int(failing)) or name.startswith(MODELLED) and fork == "no fork"
        simulator = "seed %s: %s" % first if first else "missed"
        print(f"| {name} | {failing} | {simulator} | {fork or ''} |", flush=True)
    return missed > 0


if __name__ == "__main__":
    sys.exit(main())
