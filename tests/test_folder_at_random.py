"""A careless back office works a folder at random, and each run is checked against the ledger.

1. A trade has at most one side that can settle.
2. Nothing that is superseded or removed is newly signed, nor a request that has been accepted.
3. Other names for the files give the same live terms.
4. A second plain run sends nothing.
5. Each new request for a live side is sent, and lifts no stop.
6. Each `TxId` is answered, and the exit status and `now` agree with the ledger. An old file
   gets no accepted `TxId` rejected.
7. Instructions that are not ambiguous all go, identical ones too.
8. A journal that release 0.4.0 has finished sends nothing.
9. However often the journal is lost or put back, a run stops until it is recovered, and then
   all of the above holds.

`FOLDER_SEED` names the first of other seeds, and `FORGETFUL_DAYS` may be from 4 to 36.
"""

import collections
import csv
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import pytest

import tallyrun as t
from devnet import eventually
from folders import (
    Folder,
    freeze,
    marks,
    match,
    offices,
    raise_the_protocol,
    rejected,
    sell,
    signed,
)
from iso import APPLE
from test_old_journals import desk, old_release  # noqa: F401

FIRST_SEED = int(os.environ.get("FOLDER_SEED", 0))
FORGETFUL_DAYS = int(os.environ.get("FORGETFUL_DAYS", 4))
STEPS = 25
ACCEPTED = {"pending", "matched", "settled"}


@dataclass(eq=False)
class Message:
    reference: str
    cash: int | None
    """A request to cancel has none."""
    files: list[str] = field(default_factory=list)
    is_seen: bool = False
    """It was in the folder during a run that finished."""
    is_copied: bool = False
    """Since the last run that finished."""
    is_readable: bool = True
    is_accepted: bool = False
    reported: dict[str, str] = field(default_factory=dict)
    """By file, its result in the last run that finished."""


@dataclass(eq=False)
class Trade:
    """What the back office means to be one. Any two differ in three terms, or in none."""

    number: int
    common_id: str
    messages: list[Message] = field(default_factory=list)
    is_closed: bool = False
    """It gets no more messages."""

    @property
    def last(self) -> Message:
        return [it for it in self.messages if it.cash][-1]


class Day:
    DEEDS = "new new correct correct cancel cancel resend resend mend copy remove freeze"

    def __init__(self, pair, seed, naming, has_turns=True):
        self.seller, self.buyer = self.pair = pair
        self.desk, self.inbox = self.seller.desk, self.seller.inbox
        self.chance, self.naming = random.Random(seed), random.Random(f"{seed} {naming}")
        self.story = [f"seed {seed}"]
        self.trades, self.accepted, self.matched = [], {}, {}
        self.seller.names = f"--party {self.seller.member}" if has_turns else ""
        self.is_frozen, self.has_finished, self.was_killed = False, True, False
        self.start = time.time()
        self.answers = set()
        """Since the last run that finished."""
        self.newcomers = []
        """The instructions that came last, if one run is known to have seen them all first."""
        self.unrivalled = set()
        """Those with a `CmonId`, if all that have come since without a link have one too."""
        self.counts = collections.Counter()

    def require(self, number, holds, *details):
        self.counts[number] += 1
        assert holds, "\n".join([*self.story, f"property {number} is broken: {details}"])

    def new_name(self, message):
        message.files.append(f"{self.naming.randrange(10**9)}")
        return message.files[-1]

    def instruct(self, trade, reference="", cash=0, link="", isin=APPLE):
        reference = reference or f"T{self.trades.index(trade)}-{len(trade.messages)}"
        message = Message(reference, cash or 1_000 * trade.number + len(trade.messages))
        message.is_readable = isin == APPLE
        if not (trade.common_id or link or any(it.reference == reference for it in trade.messages)):
            self.unrivalled.clear()
        trade.messages.append(message)
        day = time.strftime("%F", time.gmtime(self.start + 86_400 * (1 + trade.number)))
        options = {"day": day, "common_id": trade.common_id, "file": self.new_name(message)}
        sell(*self.pair, reference, trade.number, message.cash, link, isin=isin, **options)
        self.story.append(f"{message}, common id {trade.common_id!r}, link {link!r}")

    def begin_a_trade(self):
        number, kind = len(self.trades) + 1, self.chance.randrange(5)
        for _ in range(1 + (kind == 0)):
            self.trades.append(Trade(number, f"C{number}" if kind > 2 else "", is_closed=kind == 0))
            self.instruct(self.trades[-1])

    def act(self):
        deed = self.chance.choice([*self.DEEDS.split(), "garble", "archive", "restore"])
        trade = self.chance.choice(self.trades[-3:] or [None])
        if deed == "freeze":
            self.is_frozen = not self.is_frozen
            freeze(self.seller, self.is_frozen)
            self.story.append(f"frozen: {self.is_frozen}")
        elif deed == "restore":
            for path in self.inbox.iterdir():
                path.touch()
            self.story.append(deed)
        elif deed == "archive":
            for trade in self.trades:
                for message in trade.messages:
                    if message.is_seen and message.files and not message.cash:
                        self.move_a_file(trade, message, "remove")
        elif deed == "new" or not trade or trade.is_closed:
            if len(self.trades) < 25:
                self.begin_a_trade()
        elif deed == "correct":
            self.instruct(trade, link=trade.last.reference)
        elif deed == "garble":
            self.instruct(trade, link=trade.last.reference, isin=f"{APPLE[:-1]}6")
        elif deed == "cancel":
            self.cancel(trade, trade.last.reference)
        elif deed in ("copy", "remove"):
            self.move_a_file(trade, self.chance.choice(trade.messages), deed)
        elif self.has_finished and all(it.is_seen for it in trade.messages) and self.is_new(trade):
            if deed == "mend":
                self.instruct(trade, trade.last.reference)
            else:
                amounts = [0, *(it.cash for it in trade.messages if it.cash and it.is_readable)]
                self.instruct(trade, cash=self.chance.choice(amounts))

    def cancel(self, trade, reference):
        trade.messages.append(message := Message(reference, None))
        self.seller.cancel(reference, "DELI", file=self.new_name(message))
        self.story.append(str(message))

    def move_a_file(self, trade, message, deed):
        paths = [self.inbox / f"{it}.xml" for it in message.files]
        if deed == "remove":
            for path in paths:
                path.unlink()
            message.files.clear()
            # A later message could not be linked to the earlier ones through this one.
            trade.is_closed |= not message.is_seen
        elif paths and message.cash:
            (self.inbox / f"{self.new_name(message)}.xml").write_bytes(paths[0].read_bytes())
            message.is_copied = True
        self.story.append(f"{deed} {message}")

    def act_by_hand(self):
        for reference, side in sorted(self.pending().items()):
            if self.chance.random() < 0.2:
                self.matched[reference] = match(side, self.buyer)
                self.story.append(f"{reference} matches")
        own = marks(self.seller)
        for reference, obligation in self.matched.items():
            if self.chance.random() < 0.15:
                mark = t.Stopped() if own[obligation] == t.Mark.NONE else t.Unmarked()
                self.desk.send([t.Waive(self.seller.member, obligation, mark)], self.seller.member)
                self.story.append(f"{reference} gets {mark}")
                if self.chance.random() < 0.5:
                    self.cancel(self.trade_of(reference), reference)

    def instructions(self):
        return {it for trade in self.trades for it in trade.messages if it.cash}

    def trade_of(self, reference):
        return self.trades[int(reference[1:].split("-")[0])]

    def is_new(self, trade):
        return not any(it.reference in self.accepted for it in trade.messages)

    def pending(self):
        return {it.reference: it for it in self.desk.client.pending_sides(self.seller.member)}

    def signed(self):
        return signed(self.inbox / ".journal")

    def live_terms(self):
        own = marks(self.seller)
        return (
            {reference: side.instruction.cash for reference, side in self.pending().items()},
            {reference: own[obligation] for reference, obligation in self.matched.items()},
        )

    def finish(self, options=""):
        """It takes until the envelopes that validators refuse have expired."""

        def attempt():
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            run = self.desk.start(f"{self.seller.sending} {options}", **quiet)
            return run.wait() not in (5, 6) and run

        return eventually(attempt).returncode

    def fail(self, fault, options):
        command = f"{self.seller.sending} {options} --reader 1.key"
        if fault == "no key":
            self.desk.run(f"{command} --key missing.key", [0, 1, 3, 6])
        elif fault == "expiry":
            self.desk.run(f"{command} --key stranger.key", [0, 1, 3, 5, 6])
        else:
            journal = self.inbox / ".journal"
            journal.touch()
            lines = journal.read_bytes().count(b"\n") + self.chance.randrange(1, 6)
            with self.desk.start(command, stdout=subprocess.DEVNULL) as run:
                while run.poll() is None and journal.read_bytes().count(b"\n") < lines:
                    time.sleep(0.001)
                run.kill()
            self.was_killed = True

    def prepare(self):
        if self.has_finished and not self.is_frozen:
            self.act_by_hand()
        known = self.instructions()
        for _ in range(self.chance.randint(1, 4)):
            self.act()
        if new := self.instructions() - known:
            self.newcomers = new if self.has_finished else []
            self.unrivalled |= {it for it in new if self.trade_of(it.reference).common_id}
        return self.chance.choice(["", "", "--again"])

    def step(self, fault):
        options = self.prepare()
        # Its corrections without a link differ only in the amount.
        options += self.chance.choice(["", " --uncorrected"]) if options else ""
        self.story.append(f"run {options} {fault or ''}")
        earlier, own, live = (
            len(self.signed()),
            marks(self.seller),
            {*self.pending(), *self.matched},
        )
        for path in self.seller.outbox.glob("*.xml"):
            path.unlink()
        status = self.fail(fault, options) if fault else self.finish(options)
        for entry in self.signed()[earlier:]:
            self.require(2, self.may_sign(entry), entry)
            self.require(1, not self.doubles(entry), entry)
        for kind, reference in rejected(self.seller):
            self.answers.add((kind, reference))
            if kind == "sese.024" and reference in self.accepted:
                own_messages = (it for it in self.trade_of(reference).messages if it.cash)
                is_news = any(it.reference == reference and it.is_copied for it in own_messages)
                self.require(6, is_news, "a rejection of", reference)
        for obligation, mark in marks(self.seller).items():
            if own[obligation] == t.Mark.STOPPED:
                self.require(5, mark == t.Mark.STOPPED, "a stop was lifted")
        self.has_finished = not fault
        if fault and not all(it.is_seen for it in self.newcomers):
            self.newcomers = []
        if self.has_finished:
            self.check_results(status)
            self.check_trades(live, options)
            before = self.signed()
            self.finish()
            self.require(4, self.signed() == before)
            self.was_killed = False
            self.answers.clear()

    def doubles(self, entry):
        """Whether it is a new side beside one that can settle."""
        trade, own = self.trade_of(entry.reference), self.live_terms()[1]
        if trade.common_id or not isinstance(entry.transaction, t.DatedInstruction):
            return False
        return any(it.reference in own for it in trade.messages)

    def may_sign(self, entry):
        trade = self.trade_of(entry.reference)
        messages = trade.messages
        own = [it for it in messages if it.reference == entry.reference]
        if not isinstance(entry.transaction, t.DatedInstruction):
            named = (
                own.index(self.accepted[entry.reference]) if entry.reference in self.accepted else 0
            )
            return any(it.files and not it.cash and not it.is_accepted for it in own[named:])
        [message] = (it for it in own if it.cash == entry.transaction.instruction.cash // 100)
        later = [it for it in messages[messages.index(message) + 1 :] if it.files or it.is_seen]
        is_withdrawn = any(it in own for it in later) and entry.transaction.dated.revision == 0
        return message.files and not is_withdrawn and not any(it.cash for it in later)

    def check_results(self, status):
        with open(f"{self.inbox}.results.csv") as file:
            rows = list(csv.DictReader(file))
        has_failed = any(row["result"] not in ACCEPTED for row in rows)
        self.require(6, status == 3 * has_failed, status)
        rows = {row["file"].removesuffix(".xml"): row for row in rows}
        pending, own = self.live_terms()
        for message in (it for trade in self.trades for it in reversed(trade.messages)):
            reference = message.reference
            if message.cash and pending.get(reference) == 100 * message.cash:
                self.accepted[reference] = message
            for row in map(rows.get, message.files):
                if row["result"] == "refused":
                    kind = "sese.024" if message.cash else "sese.027"
                    is_retry = row["file"] in message.reported or self.was_killed
                    is_excused = is_retry and self.is_outdone(message)
                    was_answered = message.reported.get(row["file"]) == "refused"
                    is_answered = (kind, reference) in self.answers
                    self.require(6, is_answered or was_answered or is_excused, row)
                elif row["result"] in ACCEPTED and message.cash:
                    self.accepted[reference] = message
                    self.require(6, (row["now"] == "pending") == (reference in pending), row)
                    self.require(6, (row["now"] == "matched") == (reference in own), row)
                elif row["result"] in ACCEPTED:
                    message.is_accepted = True
                    words = {None: "done", t.Mark.NONE: "withdrawn"}
                    self.require(6, row["now"] == words.get(own.get(reference), "pending"), row)
                message.reported[row["file"]] = row["result"]

    def is_outdone(self, message):
        """Whether it is the retry of a version that the ledger has failed, and so the export has
        answered, after another version was accepted."""
        rows = (it for it in self.signed() if isinstance(it.transaction, t.DatedInstruction))
        versions = {(it.reference, it.transaction.instruction.cash // 100) for it in rows}
        has_failed = (message.reference, message.cash) in versions
        return has_failed and self.accepted.get(message.reference, message) is not message

    def check_trades(self, were_live, options):
        pending, own = self.live_terms()
        live = {*pending, *own}
        for trade in self.trades:
            sides = live & {it.reference for it in trade.messages}
            self.require(1, len(sides) <= 1, sides)
            for it in trade.messages:
                if it.files and not it.cash and not it.is_seen and it.reference in were_live:
                    is_unmarked = own.get(it.reference) == t.Mark.NONE
                    self.require(5, it.reference not in pending and not is_unmarked, it)
            newest = trade.messages[-1]
            is_new = not (newest.is_seen or self.was_killed)
            is_beyond_doubt = newest in self.newcomers or newest in self.unrivalled
            is_retried = "--uncorrected" in options or (options and is_beyond_doubt)
            is_due = newest.is_readable and (is_new or is_retried)
            # A cancelled one may have used up the common id, even if no run has reported it.
            is_alone = all(
                it.reference == newest.reference
                or not (it.reference in self.accepted or (trade.common_id and not it.cash))
                for it in trade.messages
            )
            if newest.cash and newest.files and is_due and is_alone and not self.is_frozen:
                self.require(7, self.accepted.get(newest.reference) is newest, newest)
            for it in trade.messages:
                it.is_seen |= bool(it.files)
                it.is_copied = False


class ForgetfulDay(Day):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.folder, self.copies = Folder(self.pair), [b""]

    def step(self, forgets):
        if forgets and self.copies[-1]:
            rows = self.signed()
            nth = self.chance.choice([0, self.chance.randrange(len(self.copies))])
            self.story.append(f"the journal is as after step {nth}")
            self.folder.copy = self.copies[nth]
            self.folder.forget()
            if self.turns(self.copies[nth]) < self.turns(self.copies[-1]):
                self.folder.recover()
            self.require(9, self.signed() == rows)
        super().step(None)
        self.copies.append(self.folder.journal.read_bytes())

    @staticmethod
    def turns(journal):
        return journal.count(b'{"certified"')


def test_a_folder_that_is_worked_at_random_signs_only_what_is_meant(desk):  # noqa: F811
    def play(nth):
        """Two days in turn have one seed. Of every four, the last two have faults."""
        day = Day(offices(desk, 2 * nth + 1, 2 * nth + 2), FIRST_SEED + nth // 2, nth)
        faults = ["expiry", *["no key", "kill"] * 4] if nth % 4 > 1 else []
        steps = random.Random(f"{FIRST_SEED} {nth}").sample(range(STEPS - 1), len(faults))
        for step in range(STEPS):
            day.step(faults[steps.index(step)] if step in steps else None)
        return day

    def play_forgetfully(nth):
        day = ForgetfulDay(offices(desk, 2 * nth + 1, 2 * nth + 2), FIRST_SEED + nth, nth)
        for _ in range(STEPS):
            day.step(day.chance.random() < 0.2)
        return day

    with ThreadPoolExecutor(4) as threads, ThreadPoolExecutor((FORGETFUL_DAYS + 2) // 3) as others:
        forgetful = others.map(play_forgetfully, range(12, 12 + FORGETFUL_DAYS))
        days = list(threads.map(play, range(12)))
        assert all(day.counts[9] for day in forgetful)
    for one, other in zip(days[::4], days[1::4], strict=True):
        one.require(3, one.live_terms() == other.live_terms(), *other.story)
    counts = sum((day.counts for day in days), collections.Counter())
    assert sorted(counts) == [1, 2, 3, 4, 5, 6, 7]


@pytest.mark.parametrize("first_protocol", [2])
def test_without_turns_no_lost_or_old_journal_changes_a_live_side(desk):  # noqa: F811
    def play(nth):
        day = Day(offices(desk, 2 * nth + 1, 2 * nth + 2), FIRST_SEED + 12 + nth, nth, False)
        journal, copies, stops = day.inbox / ".journal", [b""], 0
        for _ in range(STEPS):
            day.step(None)
            copies.append(journal.read_bytes())
            before = day.live_terms()
            journal.write_bytes(day.chance.choice(copies))
            stops += "stopped: " in desk.run(f"submit {day.inbox}", [0, 3, 6])
            day.require(9, day.live_terms() == before)
            journal.write_bytes(copies[-1])
        return stops

    with ThreadPoolExecutor(2) as threads:
        assert all(threads.map(play, range(2)))


def test_plain_again_sends_older_retries_whose_common_ids_differ(desk):  # noqa: F811
    """Few seeds come to this case of property 7."""
    day = Day(offices(desk, 1, 2), FIRST_SEED, 0)
    freeze(day.seller)
    for number in 1, 2, 3:
        day.trades.append(Trade(number, f"C{number}"))
        day.instruct(day.trades[-1])
        assert day.finish() == 3
    freeze(day.seller, False)
    assert day.finish("--again") == 0
    eventually(lambda: len(day.pending()) == 3)


@pytest.mark.parametrize("first_protocol", [2])
def test_a_random_journal_of_the_last_release_sends_nothing(old_release, desk):  # noqa: F811
    day = Day(offices(desk, 1, 2), FIRST_SEED, 0, has_turns=False)
    with old_release():
        for _ in range(STEPS):
            day.finish(day.prepare())
    before = day.signed()
    raise_the_protocol(desk)
    day.require(8, before and day.finish() in (0, 3) and day.signed() == before)
