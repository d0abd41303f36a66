"""What the export keeps of turns, withheld trades and accounts that need consent."""

import contextlib

import pytest

import tallyrun as t
from desk import open_desk
from exports import snapshot, take_snapshots_often
from readers import Postgres, ask


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with open_desk(tmp_path_factory.mktemp("network"), "--no-settler") as desk:
        take_snapshots_often(desk)
        yield desk


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres("jit=off")) as postgres:
        yield postgres


def test_a_members_part_keeps_its_own_turns_that_ran_whole_and_with_their_proofs(desk, postgres):
    def take_turn(member: int) -> tuple[t.Envelope, t.Certified]:
        entries = [t.Turn(member, "back\\slash", note=b"\t\n"), t.Transfer(member, 9, t.CASH, 1)]
        envelope = desk.client.sign(entries, [t.SecretKey.development(member)])
        return envelope, desk.client.submit(envelope)

    (envelope, result), (_, again), _ = take_turn(1), take_turn(1), take_turn(2)
    assert again.outcomes == (t.Outcome.OUT_OF_TURN,) * 2
    books = postgres.create()
    desk.run(f"export --postgres {books} --member 1 --once")
    query = "SELECT name, encode(head, 'hex'), encode(envelope, 'hex'), encode(result, 'hex')"
    name, head, kept, proof = ask(books, f"{query} FROM turns").split("|")
    assert (name, kept) == ("back\\slash", bytes(envelope).hex())
    assert head == desk.client.series(1, name).series.head.hex()
    certified = t.Certified.parse(bytes.fromhex(proof))
    t.Verifier(desk.network.genesis).result(certified, envelope.id)
    assert certified.result == result.result


def test_the_flags_are_the_same_from_the_genesis_and_from_a_snapshot(desk, postgres):
    trade, due = f"HELD@{desk.date}", 1_000_000_000_000
    sale = t.Instruction(3, t.Side.DELIVER, 3, 4, 1, 5, 7, trade, desk.date)
    purchase = t.Instruction(4, t.Side.RECEIVE, 4, 3, 1, 5, 7, trade, desk.date)
    desk.send([sale.dated(due), purchase.dated(due, withheld=True), t.RequireConsent(3)], 3, 4)
    followed, begun_later = postgres.create(), postgres.create()
    desk.run(f"export --postgres {begun_later} --snapshot {snapshot(desk)} --once")

    def assert_flags(expected: str) -> None:
        for books in (followed, begun_later):
            desk.run(f"export --postgres {books} --once")
            query = "SELECT low_withheld, high_withheld, reason FROM obligations"
            assert ask(books, query) == expected
            assert ask(books, "SELECT id FROM accounts WHERE needs_consent") == "3"

    assert_flags("f|t|withheld")
    assert ask(followed, "SELECT member FROM dated_instructions WHERE withheld") == "4"
    obligation = t.Obligation.id_of_trade((3, 4), trade)
    desk.send([t.Withhold(3, obligation), t.Withhold(4, obligation, on=False)], 3, 4)
    assert_flags("t|f|withheld")
