"""What an exporter's shards have written of a run that never became visible."""

import contextlib
import functools

import readers
import tallyrun as t
from desk import open_desk

# The commit that would make the run visible fails, after all shards have made theirs.
OBSTACLE = """
    CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
    CREATE CONSTRAINT TRIGGER obstacle AFTER UPDATE ON progress
        INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.height >= {}) EXECUTE FUNCTION refuse()"""


def test_its_instructions_are_hidden_and_then_written_once(tmp_path):
    with open_desk(tmp_path) as desk, contextlib.closing(readers.Postgres()) as postgres:
        ask = functools.partial(readers.ask, database := postgres.create())
        desk.run(f"export --once --postgres {database}")
        waiting, cancelled = (
            t.Instruction(0, t.Side.DELIVER, 100, 1, 101, 1, 1, trade, desk.date) for trade in "WC"
        )
        [sent] = desk.send([waiting, cancelled, cancelled.cancellation], 0)

        def trades_in(*kinds: str) -> list[str]:
            return [ask(f"SELECT trade FROM {kind}_instructions") for kind in kinds]

        ask(OBSTACLE.format(sent.height))
        desk.run(f"export --once --postgres {database}", (1,))
        assert trades_in("open", "lapsed", "pending", "failed") == ["W", "C", "", ""]
        ask("DROP TRIGGER obstacle ON progress")
        desk.run(f"export --once --postgres {database}")
        assert trades_in("pending", "failed") == ["W", "C"]
