"""Files and folders are sent from two machines, with lost, old and copied journals, beside a liar.

Commands are killed, and halfway all honest validators prune their history. The chain must then show
no double payment and no lost row, and bear out all that any run has said.

`SENDING_SEED` names another seed.
"""

import collections
import contextlib
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyrun as t
from desk import ISSUER, open_desk
from devnet import PATIENCE, eventually
from folders import freeze, offices, sell
from iso import APPLE
from lying_relay import Liar, swallowing
from readers import Postgres, ask
from rival_machines import FINISHED, LIAR, Rivals, World
from test_clearing_settler import prune_all_so_far
from test_folder_pruned import TIGHT

SEED = int(os.environ.get("SENDING_SEED", 0))
MISHAPS = ["lost", "old", "copied"]
TWO_TURNS = 3_600
"""So many rows do not fit into one."""


def tries_on_the_chain(world, prefix):
    """By reference, the height, index and outcome of each entry that has run."""
    height = world.desk.client.account(0, timeout=PATIENCE).height
    eventually(lambda: int(ask(world.database, "SELECT height FROM progress")) >= height)
    query = f"""SELECT reference, height, index, outcome FROM transactions
        WHERE reference LIKE '{prefix}%' AND outcome <> 'out_of_turn' ORDER BY height, index"""
    tries = collections.defaultdict(list)
    for line in ask(world.database, query).splitlines():
        reference, height, index, outcome = line.split("|")
        tries[reference].append((int(height), int(index), outcome))
    return tries


class Payments(Rivals):
    """One file. Every tenth row fails until its account has been funded."""

    subject = sending = "pay.csv"
    journal = "pay.csv.journal"
    results = "pay.results.csv"

    def __init__(self, world, member, opening):
        super().__init__(world, member, SEED)
        self.opening = opening
        self.dry, self.payee = world.desk.empty_accounts(member, member)
        self.references = [f"M{member}/{row}" for row in range(self.chance.choice([10, TWO_TURNS]))]
        lines = [
            f"transfer,{100 + member if row % 10 else self.dry},{self.payee},id:0,1,{reference}"
            for row, reference in enumerate(self.references, 1)
        ]
        count = [f"file,,,,{len(lines)},day"] * (member % 2)
        for machine in self.machines:
            text = "\n".join(["kind,from,to,asset,quantity,reference", *count, *lines, ""])
            (machine.folder / self.subject).write_text(text)

    def first_half(self):
        first, second = self.chance.sample(self.machines, 2)
        if self.opening == "race":
            self.race()
        elif self.opening == "kill":
            self.interrupt(first)
            self.interrupt(self.befall(self.chance.choice(MISHAPS)))
        else:
            self.overtake(first, second)
        self.finish(first)
        self.finish(self.befall("lost"))

    def overtake(self, first, second):
        """What one has signed reaches the ledger only after the other has paid the same rows."""
        self.story.append(f"the envelopes of {first.folder.name} are held back")
        first.submit_until_it_has_signed("", 0, self.world.deaf_network)
        self.back_up()
        self.finish(second)
        for envelope in first.envelopes():
            verdict = self.world.desk.client.submit(envelope, timeout=PATIENCE)
            self.world.counts["late rivals"] += isinstance(verdict, t.Certified)

    def second_half(self):
        self.finish(self.befall("old"))
        self.finish(restored := self.befall("lost"))
        restored.submit("", LIAR)
        before_the_funding = restored.read_journal()
        self.world.desk.fund({(self.dry, t.CASH): 10**6})
        machine = self.befall("copied")
        self.race("--again") if self.opening == "race" else self.interrupt(machine, "--again")
        if self.finish(self.chance.choice(self.machines), "--again").status:
            # That run has only finished the first round, of an old journal.
            self.finish(machine, "--again")
        self.story.append("the liar shows an old journal the head that it leads to")
        restored.put_journal(before_the_funding)
        restored.lose_its_home()
        restored.submit("", LIAR)
        for mishap in self.chance.sample(MISHAPS, 2):
            self.require(self.finish(self.befall(mishap)).status == 0, "a paid row has failed")

    def judge(self):
        tries = tries_on_the_chain(self.world, f"M{self.member}/")
        for reference in self.references:
            outcomes = [outcome for *_, outcome in tries[reference]]
            self.require("settled" not in outcomes[:-1], "a row is paid twice", tries[reference])
            self.require(outcomes[-1:] == ["settled"], "a row is lost", reference)
        firsts = [tries[reference][0] for reference in self.references]
        self.require(firsts == sorted(firsts), "the rows are out of order")
        received = self.world.desk.holdings(self.payee)
        self.require(received == {t.CASH: len(self.references)}, "the sum is wrong", received)
        for run in self.runs:
            for row in run.rows:
                self.require(is_true(row, tries[row["reference"]], run), "false advice", row)
            results = {row["result"] for row in run.rows}
            if run.status in FINISHED and run.rows:
                expected = {"settled", "insufficient_cash"} if run.status else {"settled"}
                self.require(results == expected, "a false status", run.status, results)
            else:
                self.require(run.status in (1, 6) or not run.rows, "a false status", run.status)


def is_true(row, tries, run):
    """A result is one of the chain's, and nothing that was paid before the run is called unpaid."""
    paid_at = tries[-1][0]
    if row["result"] in ("unknown", "unsent"):
        return row["result"] == "unknown" or paid_at > run.height
    told = int(row["height"]), int(row["index"]), row["result"]
    return told in tries and (row["result"] == "settled" or paid_at > run.height)


class Messages(Rivals):
    """One folder. A step brings some messages, and ends when either machine has sent them."""

    subject = "in"
    sending = "in --out out"
    journal = "in/.journal"
    results = "in.results.csv"

    def __init__(self, world, member):
        super().__init__(world, member, SEED)
        self.seller, self.buyer = offices(world.desk, member, 99)
        shutil.rmtree(self.buyer.inbox)
        for machine in self.machines:
            (machine.folder / "in").mkdir()
        self.expected = {}
        """Each file's result."""
        self.entries = collections.Counter()
        """How many each `TxId` has on the chain."""
        self.live = {}
        """The quantity and `CmonId` of each side that is pending."""
        self.unreadable = []
        self.answered = set()

    def instruct(self, result, quantity=0, common_id="", reference="", **options):
        number = len(self.expected) + 1
        reference = reference or f"M{self.member}-{number}"
        quantity = quantity or number
        file = f"{self.chance.randrange(10**6)}-{reference}"
        options |= {"common_id": common_id, "file": file}
        sell(self.seller, self.buyer, reference, quantity, 90, **options)
        self.expected[file] = result
        self.entries[reference] += result != "refused"
        if result == "pending":
            self.live[reference] = quantity, common_id
        return reference

    def write(self, deed):
        """No message concerns a trade that another of its step does."""
        plain = [reference for reference, (_, common_id) in self.live.items() if not common_id]
        named = [reference for reference in self.live if reference not in plain]
        if deed == "twin" and plain:
            self.instruct("pending", self.live[self.chance.choice(plain)][0])
        elif deed == "cancel" and plain:
            reference = self.chance.choice(plain)
            self.seller.cancel(reference, "DELI")
            self.expected[f"cancel-{reference}"] = "settled"
            self.entries[reference] += 1
            del self.live[reference]
        elif deed == "amend" and named:
            reference = self.chance.choice(named)
            self.instruct("pending", common_id=self.live.pop(reference)[1], link=reference)
        elif deed == "mend" and self.unreadable:
            self.instruct("pending", reference=self.unreadable.pop())
        elif deed == "garble":
            self.unreadable.append(self.instruct("refused", isin=f"{APPLE[:-1]}6"))
        elif deed == "freeze":
            self.instruct("frozen")
        self.instruct("pending" if deed != "freeze" else "frozen", common_id=self.next_common_id())

    def next_common_id(self):
        return f"C{len(self.expected)}" * (len(self.expected) % 2)

    def step(self, deed, mishap, fault):
        self.story.append(f"step: {deed}")
        old, were_live = set(self.expected), set(self.live)
        self.write(deed)
        freeze(self.seller, deed == "freeze")
        machine = self.befall(mishap)
        if mishap == "lost":
            shutil.rmtree(machine.folder / "out", ignore_errors=True)
        for inbox in (machine.folder / "in" for machine in self.machines):
            # Old files are archived, and come back from there.
            for file in self.expected:
                (inbox / f"{file}.xml").unlink(missing_ok=True)
                if file not in old or self.chance.random() < 0.6:
                    shutil.copy(self.seller.inbox / f"{file}.xml", inbox)
        if fault == "race":
            self.finish_the_last_step_everywhere()
            self.race()
        elif fault == "kill":
            self.interrupt(machine)
        self.finish(self.chance.choice([machine, *self.machines]))
        self.judge_the_step(old, were_live)

    def finish_the_last_step_everywhere(self):
        """Otherwise only one could sign."""
        for machine in self.machines:
            machine.recover(self.home())

    def judge_the_step(self, old_files, were_live):
        sides = self.world.desk.client.pending_sides(self.member, timeout=PATIENCE)
        pending = sorted((side.reference, side.instruction.quantity) for side in sides)
        wanted = sorted((reference, quantity) for reference, (quantity, _) in self.live.items())
        self.require(pending == wanted, "other trades are live", pending, wanted)
        for run in self.runs:
            for row in run.rows:
                file = row["file"].removesuffix(".xml")
                allowed = {self.expected.get(file)}
                if run.status not in FINISHED:
                    allowed |= {"unknown"} if file in old_files else {"unknown", "unsent"}
                self.require(row["result"] in allowed, "false advice", row, allowed)
            live = were_live | (set(self.live) if run.status in FINISHED else set())
            self.require(not run.rejected & live, "a live trade is rejected", run.rejected)
            self.answered |= run.rejected
        self.require(self.answered >= set(self.unreadable), "a refusal is not answered")
        self.runs.clear()

    def first_half(self):
        deeds = ["twin", "garble", "cancel", "freeze", "amend", "mend"]
        mishaps = self.chance.sample(MISHAPS * 2, len(deeds))
        faults = self.chance.sample(["race", "kill", None] * 2, len(deeds))
        for step in zip(self.chance.sample(deeds, len(deeds)), mishaps, faults, strict=True):
            self.step(*step)

    second_half = first_half

    def judge(self):
        tries = tries_on_the_chain(self.world, f"M{self.member}-")
        counts = collections.Counter({reference: len(each) for reference, each in tries.items()})
        self.require(counts == self.entries, "a message is lost or sent twice", tries)


def write_addresses(desk, name, urls):
    network = json.loads((desk.network.folder / "network.json").read_text())
    network["genesis"] = str(desk.network.folder / "genesis.json")
    for validator, url in zip(network["validators"], urls, strict=True):
        validator["api"] = url
    folder = desk.network.folder / name
    folder.mkdir()
    (folder / "network.json").write_text(json.dumps(network))
    return folder


@pytest.fixture
def world(tmp_path):
    with contextlib.ExitStack() as stack:
        desk = stack.enter_context(open_desk(tmp_path, "--no-settler"))
        desk.run(f"upkeep create-asset {APPLE} --issuer {ISSUER}")
        database = stack.enter_context(contextlib.closing(Postgres())).create()
        desk.run(f"export --once --postgres {database}")
        words = f"export --postgres {database} --validator {LIAR}"
        exporter = stack.enter_context(desk.start(words, stdout=subprocess.DEVNULL))
        stack.callback(exporter.kill)
        urls = desk.network.urls
        liar = Liar(urls[LIAR], SEED)
        lying = [*urls[:LIAR], stack.enter_context(liar.serving())]
        deaf = [stack.enter_context(swallowing(url)) for url in urls]
        networks = write_addresses(desk, "lying", lying), write_addresses(desk, "deaf", deaf)
        yield World(desk, database, *networks, collections.Counter()), liar


def test_no_journal_rival_kill_or_liar_pays_twice_loses_a_row_or_misleads(world):
    world, liar = world
    network = world.desk.network
    openings = ["race", "kill", "overtake"] * 2
    days = [Payments(world, member, opening) for member, opening in enumerate(openings, 20)]
    days += [Messages(world, member) for member in (1, 2)]
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda day: day.first_half(), reversed(days)))
        for validator in range(LIAR):
            network.kill(validator)
            network.start(validator, history=TIGHT)
            network.wait_until_healthy(validator)
        prune_all_so_far(world.desk, range(LIAR))
        list(threads.map(lambda day: day.second_half(), reversed(days)))
    for day in days:
        day.judge()
    faults = {"kills", "late rivals", "recovered from validators", "recovered from the export"}
    assert set(+world.counts) == faults
    assert liar.old_heads and liar.releases
