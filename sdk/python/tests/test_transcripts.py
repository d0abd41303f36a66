"""Replays the transcripts that this policy shares with the Rust SDK's."""

import asyncio
import itertools
from dataclasses import replace
from pathlib import Path
from unittest import mock

import pytest

import tallyrun as t
from tallyrun import ExpiryStatement, Problem, _hashing, proofs
from tallyrun._codec import encode
from tallyrun._delivery import Attempt, Delivery, Terms
from tallyrun._inquiry import Inquest
from tallyrun._roster import Roster
from test_retired_keys import FIRST, GENESIS, certify

TRANSCRIPTS = Path(__file__).parents[3] / "crates/client/tests/transcripts"


class Replay:
    """Has a method for each command."""

    def network(self, _now, validators, max_faulty=None):
        self.max_faulty = int(max_faulty or (int(validators) - 1) // 3)
        self.roster = Roster(0, range(100, 100 + int(validators)))
        self.named, self.unnamed, self.lots = {}, [], itertools.count(2)
        self.inquest, self.latest = Inquest(), 0
        return ""

    def send(self, now, name, patience=None):
        self.named[name] = (self._begin(100, now, patience and now + int(patience)), {})
        return self.tick(now, name)

    def tick(self, now, name, *going_on):
        delivery, asked = self.named[name]
        if delivery.is_over(now):
            return self.deadline(now, name)
        requests: list[Attempt] = [*going_on, *delivery.poll(now)]
        assert delivery.deadline() > now, "it would spin"
        asked.update({(it.role, it.validator): it for it in requests})
        return ", ".join(f"{'ask' if it.taken else it.role} {it.validator}" for it in requests)

    def reply(self, now, name, role, validator, answer, pause=None):
        delivery, asked = self.named[name]
        attempt = asked[role, int(validator)]
        if pause:
            answer = Problem(answer, "", None if pause == "never" else int(pause))
        return self.tick(now, name, *([attempt] if delivery.replied(attempt, answer, now) else []))

    def deadline(self, now, name):
        problem = self.named[name][0].refusal(now)
        return f"unknown, as they refuse {problem.code}" if problem else "unknown"

    def lookup(self, now, name):
        return "look up" * self.named[name][0].looks_up(now)

    def found(self, now, name, what):
        self.named[name][0].looked_up(what == "nothing")
        return self.tick(now, name)

    def stated(self, now, epoch, validator):
        statement = ExpiryStatement(int(epoch), int(validator), bytes(32), 60_000, bytes(64))
        self.inquest.stated(statement)
        return self.epoch(now, self.latest)

    def epoch(self, _now, epoch):
        self.latest = int(epoch)
        return "expired" * bool(self.inquest.proof(self.latest, len(self.roster) - self.max_faulty))

    def certified(self, now, name, ordered):
        return self._settle([self.named.pop(name)[0]], int(ordered), now)

    def leads(self, now, count, size):
        deliveries = [self._begin(int(size), now, None) for _ in range(int(count))]
        self.unnamed += deliveries
        polls = (delivery.poll(now) for delivery in deliveries)
        return " ".join(str(begun[0].validator) if begun else "-" for begun in polls)

    def standbys(self, now, count):
        drawn = set()
        for _ in range(int(count)):
            delivery = self._begin(100, now, None)
            drawn |= {standby.validator for standby in delivery.poll(now)[1:]}
            delivery.close()
        return str(len(drawn))

    def watch(self, now, ticks="1"):
        said = []
        for _ in range(int(ticks)):
            pings, lead_fell_silent = self.roster.tick(now)
            said += ["silence"] * lead_fell_silent + [f"ping {it}" for it in pings]
        return ", ".join(said)

    def pong(self, now, *validators):
        for validator in validators:
            self.roster.pinged(int(validator), True, now)
        return ""

    def unreachable(self, now, validator):
        self.roster.pinged(int(validator), False, now)
        return ""

    def readers(self, now):
        return " ".join(map(str, self.roster.ranked(now)))

    def fault(self, now, validator):
        self.roster.blame(int(validator), "failed", now, now)
        waits = itertools.count(0, 1_000)
        return str(next(ms for ms in waits if not self.roster.is_avoided(int(validator), now + ms)))

    def rounds(self, now):
        return str(sum(bool(delivery.poll(now)) for delivery in self.unnamed))

    def settle(self, now, ordered):
        unnamed, self.unnamed = self.unnamed, []
        return self._settle(unnamed, int(ordered), now)

    def _begin(self, size, now, gives_up):
        terms = Terms(size, self.max_faulty, next(self.lots), 60_000, gives_up)
        return Delivery(self.roster, terms, now)

    def _settle(self, deliveries, ordered, now):
        for delivery in deliveries:
            delivery.certified(ordered, now)
            delivery.close()
        everybody = range(len(self.roster))
        return " ".join(str(it) for it in everybody if self.roster.is_avoided(it, now))


class ReplayHeights:
    """The same for a whole client, whose validators answer as the transcript says."""

    def network(self, _now, validators, _max_faulty=None):
        self.client = t.Client(GENESIS, [f"http://{it}.test" for it in range(int(validators))])
        self.client._poll.keep_confirmed = lambda: True
        return ""

    def receipt(self, _now, validator, height):
        return self._look_up(int(validator), lambda _: proofs.Receipt(int(height), 0))

    def result(self, _now, validator, height):
        def certified(id_):
            result = proofs.EnvelopeResult(id_, 0, (), (), ())
            checkpoint = replace(FIRST, height=int(height), results_root=result.leaf)
            proof = proofs.CheckpointProof((), certify(checkpoint))
            return t.Certified(result, _hashing.Path(0, ()), proof)

        return self._look_up(int(validator), certified)

    def floor(self, _now):
        async def read():
            floor = asyncio.get_running_loop().create_future()

            async def exchange(_validator, _path, query, *_):
                floor.done() or floor.set_result(query["min_height"])
                await asyncio.Event().wait()

            self.client._exchange = exchange
            reading = asyncio.create_task(self.client.account(7))
            await asyncio.wait([reading, floor], return_when="FIRST_COMPLETED")
            return str(floor.result())

        return asyncio.run(read())

    def _look_up(self, giver, fate_of):
        envelope = self.client.sign([t.Freeze(7)], [t.SecretKey.generate()])
        fate, asked = fate_of(envelope.id), []

        async def look_up():
            asked_again = asyncio.get_running_loop().create_future()

            async def exchange(validator, *_):
                asked.append(validator)
                if asked.count(giver) == 2 and validator == giver:
                    asked_again.set_result(t.Unknown(""))
                return encode(fate if validator == giver else proofs.NotFound(), proofs.Fate), None

            self.client._exchange = exchange
            ways = [asyncio.create_task(self.client.lookup(envelope, timeout=600)), asked_again]
            await asyncio.wait(ways, return_when="FIRST_COMPLETED")
            return next(way.result() for way in ways if way.done())

        with mock.patch("tallyrun._inquiry._PERIOD_S", 0):
            verdict = asyncio.run(look_up())
        return f"certified at {verdict.height}" if isinstance(verdict, t.Certified) else "unknown"


@pytest.mark.parametrize("name", sorted(path.stem for path in TRANSCRIPTS.glob("*.txt")))
def test_the_policy_is_that_of_the_rust_sdk(name):
    replay = ReplayHeights() if name == "heights" else Replay()
    for line in (TRANSCRIPTS / f"{name}.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            command, _, expected = line.partition("->")
            now, verb, *words = command.split()
            assert getattr(replay, verb)(int(now), *words) == expected.strip(), line


def test_a_proof_of_expiry_is_a_quorum_however_many_statements_came_together():
    inquest = Inquest()
    for validator in range(4):
        inquest.stated(ExpiryStatement(0, validator, bytes(32), 60_000, bytes(64)))
    assert [it.validator for it in inquest.proof(0, 3)] == [0, 1, 2]


def test_an_envelope_that_is_submitted_again_keeps_its_place_in_line():
    roster, terms = Roster(0, [0]), Terms(500, 0, 0, 30_000)
    old = Delivery(roster, terms, 0, b"old")
    old.replied(old.poll(0)[0], "failed", 1_950)
    young = Delivery(roster, terms, 1_960, b"young")
    assert not young.poll(1_960), "the validator's window is closed"
    old.close()
    old = Delivery(roster, terms, 2_000, b"old")
    assert len(old.poll(2_500)) == 1
    assert not young.poll(2_500)
