"""Exports that begin at a snapshot, or that an earlier release has written."""

import shutil
import uuid
from pathlib import Path

from desk import Desk
from devnet import eventually
from readers import ask


def take_snapshots_often(desk: Desk) -> None:
    desk.network.kill(3)
    desk.network.start(3, history={"snapshot_period_ms": 1_000, "snapshot_min_mib": 0})


def snapshot(desk: Desk) -> Path:
    """A copy of one that has all that is certified by now."""
    least = desk.client.account(0).height

    def copy() -> Path | None:
        for file in (desk.network.folder / "validator-3/data/snapshots").glob("*.snapshot"):
            if int(file.stem) >= least:
                try:
                    return Path(shutil.copy(file, desk.network.folder))
                except FileNotFoundError:
                    continue
        return None

    file = eventually(copy)
    eventually(lambda: desk.client.account(0).height > int(file.stem))
    return file


def copy_of(database: str) -> str:
    server, name = database.rsplit("/", 1)
    copy = f"books_{uuid.uuid4().hex}"
    ask(f"{server}/postgres", f"CREATE DATABASE {copy} TEMPLATE {name}")
    return f"{server}/{copy}"


def take_back_to_format_11(database: str) -> None:
    """It undoes as much of the steps to formats 12 and 13 as they need to run again.

    What the view `obligations` shows is only renamed, since readers in the tests need that view.
    """
    undo = """
        ALTER TABLE progress DROP block_time CASCADE;
        DROP TABLE turns;
        DROP TABLE creditors, prices, written_lines, owners CASCADE;
        CREATE SCHEMA left_over;
        ALTER TABLE close_outs SET SCHEMA left_over;
        ALTER TABLE written_pledges SET SCHEMA left_over;
        ALTER TABLE accounts DROP needs_consent CASCADE;
        ALTER TABLE written_dated_instructions DROP withheld CASCADE;
        ALTER TABLE written_obligations RENAME low_withheld TO low_left_over;
        ALTER TABLE written_obligations RENAME high_withheld TO high_left_over;
        ALTER TABLE written_obligations ALTER low_left_over DROP NOT NULL;
        ALTER TABLE written_obligations ALTER high_left_over DROP NOT NULL;
        ALTER TABLE obligation_events DROP low_withheld CASCADE, DROP high_withheld CASCADE;
        ALTER TABLE written_obligations DROP opening_quantity, DROP opening_cash;
        ALTER TABLE opening_instructions RENAME TO left_over;
        ALTER TABLE shards DROP turn;
        DROP INDEX books_by_net, sides_by_obligation;
        UPDATE progress SET format = 11"""
    if ask(database, "SELECT format FROM progress") != "11":
        ask(database, undo)
